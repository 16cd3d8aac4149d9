package org.guardmesh.node.phone;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.input.TextFiles;

/** A certificate and its private key. One PEM file holds both, so they are replaced together. */
public record CertifiedKey(X509Certificate certificate, PrivateKey key) {
  private static final String CERTIFICATE_LABEL = "CERTIFICATE";
  private static final String KEY_LABEL = "PRIVATE KEY";

  static CertifiedKey read(Path file) {
    try (PemReader reader = new PemReader(new StringReader(TextFiles.readText(file)))) {
      return new CertifiedKey(
          decodeCertificate(readSection(reader, CERTIFICATE_LABEL)),
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(readSection(reader, KEY_LABEL))));
    } catch (IOException | GeneralSecurityException | DecoderException exception) {
      throw new InputException(file + ": invalid certificate file: " + exception.getMessage());
    }
  }

  /** Reads {@code file}, which must certify the address of {@code deviceId}. */
  public static CertifiedKey readForDevice(Path file, int deviceId) {
    CertifiedKey result = read(file);
    String address = PhoneLink.formatDeviceAddress(deviceId);
    if (!result.isValidFor(address)) {
      throw new InputException(
          "%s: does not certify %s; copy it from the bundle of device %d"
              .formatted(file, address, deviceId));
    }
    return result;
  }

  private boolean isValidFor(String address) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names != null && names.contains(List.of(GeneralName.iPAddress, address));
    } catch (CertificateException exception) {
      return false;
    }
  }

  static X509Certificate decodeCertificate(byte[] bytes) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(bytes));
  }

  private static byte[] readSection(PemReader reader, String label) throws IOException {
    PemObject section = reader.readPemObject();
    if (section == null || !section.getType().equals(label)) {
      throw new IOException("expected a " + label + " section");
    }
    return section.getContent();
  }

  /** Returns the PEM text of the certificate and, if {@code includesKey}, the private key. */
  byte[] encode(boolean includesKey) throws IOException, CertificateException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(CERTIFICATE_LABEL, certificate.getEncoded()));
      if (includesKey) {
        writer.writeObject(new PemObject(KEY_LABEL, key.getEncoded()));
      }
    }
    return text.toString().getBytes(StandardCharsets.US_ASCII);
  }
}
