package org.guardmesh.node.phone;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.ExtensionsGenerator;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.guardmesh.node.config.PhoneSettings;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.SecretFiles;
import org.jspecify.annotations.Nullable;

/**
 * The venue's X.509 root, which phones install, and which certifies each device's HTTPS listener.
 * It has its own P-256 key, because browsers accept no Ed25519 certificate.
 */
public final class PhoneAuthority {
  /** The file that phones install. */
  public static final String ROOT_CERTIFICATE_FILE = "phone-root.crt";

  private static final String ROOT_KEY_FILE = "phone-root.key";
  private static final String NETWORK_FILE = "guardmesh-phone.network";
  private static final Duration ROOT_VALIDITY = Duration.ofDays(20 * 365);

  /** iOS refuses a server certificate that is valid for more than 825 days. */
  private static final Duration DEVICE_VALIDITY = Duration.ofDays(820);

  /** A phone's clock may be behind the administrator's. */
  private static final Duration BACKDATING = Duration.ofDays(2);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final int KEY_ID_BYTES = 20;
  private static final AlgorithmIdentifier ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);

  private final CertifiedKey root;

  private PhoneAuthority(CertifiedKey root) {
    this.root = root;
  }

  /** Opens the root in {@code venueDirectory}, whose lock the caller holds, or creates it. */
  public static PhoneAuthority open(Path venueDirectory, String venueId) throws IOException {
    Path keyFile = venueDirectory.resolve(ROOT_KEY_FILE);
    Path certificateFile = venueDirectory.resolve(ROOT_CERTIFICATE_FILE);
    try {
      if (Files.notExists(keyFile)) {
        if (Files.exists(certificateFile)) {
          throw new InputException(
              "%s: no such file; restore it, or delete %s to create a root that every phone must install again"
                  .formatted(keyFile, certificateFile));
        }
        SecretFiles.replace(keyFile, createRoot(venueId).encode(true), true);
      }
      CertifiedKey root = CertifiedKey.read(keyFile);
      SecretFiles.replaceReadable(certificateFile, root.encode(false));
      return new PhoneAuthority(root);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot create the root certificate", exception);
    }
  }

  /** Writes a new certificate and the link's network file to {@code bundleDirectory}. */
  public void writeBundleFiles(Path bundleDirectory, int deviceId, String interfaceName)
      throws IOException {
    GeneralName address =
        new GeneralName(GeneralName.iPAddress, PhoneLink.formatDeviceAddress(deviceId));
    writeCertificate(
        bundleDirectory.resolve(PhoneSettings.CERTIFICATE_FILE), "device " + deviceId, address);
    SecretFiles.replace(
        bundleDirectory.resolve(NETWORK_FILE),
        PhoneLink.formatNetworkFile(interfaceName, deviceId).getBytes(StandardCharsets.UTF_8),
        false);
  }

  /** Writes a new key and a server certificate for {@code serverName} to {@code file}. */
  public void writeCertificate(Path file, String subject, GeneralName serverName)
      throws IOException {
    ExtensionsGenerator extensions = new ExtensionsGenerator();
    extensions.addExtension(Extension.basicConstraints, true, new BasicConstraints(false));
    extensions.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
    extensions.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(serverName));
    try {
      SecretFiles.replace(
          file, issue(subject, DEVICE_VALIDITY, extensions, root).encode(true), false);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot certify " + subject, exception);
    }
  }

  private static CertifiedKey createRoot(String venueId)
      throws IOException, GeneralSecurityException {
    // A type of name that no subtree lists is unrestricted, so host names get a reserved domain.
    GeneralSubtree[] permittedNames = {
      new GeneralSubtree(new GeneralName(GeneralName.iPAddress, PhoneLink.DEVICE_SUBNET)),
      new GeneralSubtree(new GeneralName(GeneralName.dNSName, "invalid"))
    };
    ExtensionsGenerator extensions = new ExtensionsGenerator();
    extensions.addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
    extensions.addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    extensions.addExtension(
        Extension.nameConstraints, true, new NameConstraints(permittedNames, null));
    return issue("venue " + venueId, ROOT_VALIDITY, extensions, null);
  }

  /** Certifies a new key with {@code issuer}'s key, or with itself if that is null. */
  private static CertifiedKey issue(
      String subject,
      Duration validity,
      ExtensionsGenerator extensions,
      @Nullable CertifiedKey issuer)
      throws IOException, GeneralSecurityException {
    KeyPairGenerator keyGenerator = KeyPairGenerator.getInstance("EC");
    keyGenerator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = keyGenerator.generateKeyPair();
    extensions.addExtension(
        Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
    extensions.addExtension(
        Extension.subjectKeyIdentifier,
        false,
        new SubjectKeyIdentifier(computeKeyId(keys.getPublic())));
    X500Name subjectName = new X500Name("CN=guardmesh " + subject);
    X500Name issuerName = subjectName;
    if (issuer != null) {
      issuerName =
          X500Name.getInstance(issuer.certificate().getSubjectX500Principal().getEncoded());
      extensions.addExtension(
          Extension.authorityKeyIdentifier,
          false,
          new AuthorityKeyIdentifier(computeKeyId(issuer.certificate().getPublicKey())));
    }
    Instant start = Instant.now().minus(BACKDATING);
    V3TBSCertificateGenerator fields = new V3TBSCertificateGenerator();
    fields.setSerialNumber(new ASN1Integer(new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom())));
    fields.setSignature(ALGORITHM);
    fields.setIssuer(issuerName);
    fields.setSubject(subjectName);
    fields.setStartDate(new Time(Date.from(start)));
    fields.setEndDate(new Time(Date.from(start.plus(validity))));
    fields.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded()));
    fields.setExtensions(extensions.generate());
    byte[] certificate =
        signCertificate(
            fields.generateTBSCertificate(), issuer == null ? keys.getPrivate() : issuer.key());
    return new CertifiedKey(CertifiedKey.decodeCertificate(certificate), keys.getPrivate());
  }

  private static byte[] signCertificate(TBSCertificate body, PrivateKey key)
      throws IOException, GeneralSecurityException {
    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(key);
    signer.update(body.getEncoded());
    return new DERSequence(new ASN1Encodable[] {body, ALGORITHM, new DERBitString(signer.sign())})
        .getEncoded();
  }

  private static byte[] computeKeyId(PublicKey key) throws GeneralSecurityException {
    return Arrays.copyOf(
        MessageDigest.getInstance("SHA-256").digest(key.getEncoded()), KEY_ID_BYTES);
  }
}
