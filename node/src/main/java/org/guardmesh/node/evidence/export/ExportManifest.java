package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.security.DigestInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.DeviceCertificate;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Writes and verifies an export's list of file hashes, and the screen's signature on that list. */
public final class ExportManifest {
  public static final String FILE_NAME = "SHA256SUMS";
  public static final String SIGNATURE_FILE_NAME = "SHA256SUMS.sig";

  private static final String SIGNATURE_HEADER = "guardmesh export signature 1\n";
  private static final String PURPOSE = "export manifest";
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  (.+)");

  /**
   * The result of a verification.
   *
   * @param signer the screen that signed the manifest, or null if the signature is invalid
   * @param problems empty if the export is unchanged since it was signed
   */
  public record Verification(
      @Nullable Member signer, String venueId, int fileCount, List<String> problems) {}

  private ExportManifest() {}

  /** Writes the format of {@code sha256sum}, after every listed file is on the disk. */
  static void writeManifest(Path directory, @Nullable Credentials credentials) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path file : listFiles(directory)) {
      DataDirectory.sync(file);
      text.append(computeSha256(file)).append("  ").append(file.getFileName()).append('\n');
    }
    byte[] manifest = text.toString().getBytes(StandardCharsets.UTF_8);
    if (credentials != null) {
      WireWriter signature = new WireWriter();
      DeviceCertificate.create(credentials.getRoster(), credentials.getDeviceId())
          .encode(signature);
      new Keyring(credentials)
          .sign(PURPOSE, Hashes.createSha256().digest(manifest))
          .encode(signature);
      DataDirectory.sync(
          Files.writeString(
              directory.resolve(SIGNATURE_FILE_NAME),
              SIGNATURE_HEADER
                  + Base64.getEncoder().encodeToString(signature.toByteArray())
                  + "\n"));
    }
    DataDirectory.sync(Files.write(directory.resolve(FILE_NAME), manifest));
    DataDirectory.sync(directory);
  }

  /** Verifies an export, which is a directory or a ZIP file from the wall. */
  public static Verification verifyExport(Path export) throws IOException {
    if (!Files.isRegularFile(export)) {
      return verifyDirectory(export, export);
    }
    try (FileSystem archive = FileSystems.newFileSystem(export)) {
      return verifyDirectory(archive.getPath("/"), export);
    } catch (ProviderNotFoundException | ZipException exception) {
      throw new InputException(export + ": expected an export's directory or an intact ZIP file");
    }
  }

  private static Verification verifyDirectory(Path directory, Path export) throws IOException {
    byte[] manifest = readBoundedFile(directory.resolve(FILE_NAME));
    if (manifest == null) {
      throw new InputException(export + ": not a complete export; it has no " + FILE_NAME);
    }
    Map<String, String> expectedHashes = new TreeMap<>();
    LINE.matcher(new String(manifest, StandardCharsets.UTF_8))
        .results()
        .forEach(line -> expectedHashes.put(line.group(2), line.group(1)));
    int fileCount = expectedHashes.size();
    List<String> problems = new ArrayList<>();
    for (Path file : listFiles(directory)) {
      String name = file.getFileName().toString();
      String expectedHash = expectedHashes.remove(name);
      if (expectedHash == null && !name.equals(FILE_NAME) && !name.equals(SIGNATURE_FILE_NAME)) {
        problems.add(name + " is not in the manifest");
      } else if (expectedHash != null
          && !(Files.isRegularFile(file) && expectedHash.equals(computeSha256(file)))) {
        problems.add(name + " was changed");
      }
    }
    expectedHashes.keySet().forEach(name -> problems.add(name + " is missing"));
    return verifySignature(
        readBoundedFile(directory.resolve(SIGNATURE_FILE_NAME)), manifest, fileCount, problems);
  }

  private static Verification verifySignature(
      byte @Nullable [] signatureFile, byte[] manifest, int fileCount, List<String> problems) {
    try {
      if (signatureFile == null) {
        throw new MalformedException("the file is missing");
      }
      String text = new String(signatureFile, StandardCharsets.UTF_8);
      WireReader reader =
          new WireReader(Base64.getDecoder().decode(text.replace(SIGNATURE_HEADER, "").strip()));
      DeviceCertificate certificate = DeviceCertificate.decode(reader);
      Signed signed = Signed.decode(reader);
      Member signer = certificate.findSigner(PURPOSE, signed);
      if (signer == null || signer.role() != Role.SCREEN) {
        throw new MalformedException("no enrolled screen made it");
      }
      if (!Arrays.equals(signed.getPayload(), Hashes.createSha256().digest(manifest))) {
        throw new MalformedException(FILE_NAME + " was changed");
      }
      return new Verification(signer, certificate.getVenueId(), fileCount, problems);
    } catch (MalformedException | IllegalArgumentException exception) {
      problems.add(SIGNATURE_FILE_NAME + " is not a valid signature: " + exception.getMessage());
      return new Verification(null, "", fileCount, problems);
    }
  }

  private static byte @Nullable [] readBoundedFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(MAX_MANIFEST_BYTES);
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private static String computeSha256(Path file) throws IOException {
    try (DigestInputStream input =
        new DigestInputStream(Files.newInputStream(file), Hashes.createSha256())) {
      input.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(input.getMessageDigest().digest());
    }
  }
}
