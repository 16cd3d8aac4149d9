package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
  private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  (.+)");

  /** The files that macOS, Windows and KDE add to a directory that was opened or archived. */
  private static final Pattern FILE_MANAGER_FILE =
      Pattern.compile("(?i)(.*/)?(\\.DS_Store|\\._[^/]+|Thumbs\\.db|desktop\\.ini|\\.directory)");

  /**
   * The result of a verification.
   *
   * @param signer the screen that signed the manifest, or null if the signature is invalid
   * @param problems empty if the export is unchanged since it was signed
   * @param ignoredFiles a file manager's files, which are no part of the evidence
   */
  public record Verification(
      @Nullable Member signer,
      String venueId,
      int fileCount,
      List<String> problems,
      List<String> ignoredFiles) {}

  private ExportManifest() {}

  /** Writes the format of {@code sha256sum}, after every listed file is on the disk. */
  static void writeManifest(Path directory, @Nullable Credentials credentials) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Path file : listFiles(directory)) {
      DataDirectory.sync(file);
      text.append(ExportFiles.hashFile(file)).append("  ").append(file.getFileName()).append('\n');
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

  /** Verifies an export, which is a directory or a ZIP file of one. */
  public static Verification verifyExport(Path export) throws IOException {
    ExportFiles files = ExportFiles.read(export);
    byte[] manifest = files.manifest();
    if (manifest == null) {
      throw new InputException(export + ": not a complete export; it has no " + FILE_NAME);
    }
    Map<String, String> expectedHashes = new TreeMap<>();
    LINE.matcher(new String(manifest, StandardCharsets.UTF_8))
        .results()
        .forEach(line -> expectedHashes.put(line.group(2), line.group(1)));
    int fileCount = expectedHashes.size();
    List<String> problems = new ArrayList<>(files.problems());
    List<String> ignoredFiles = new ArrayList<>();
    files
        .hashes()
        .forEach(
            (name, hash) -> {
              String expectedHash = expectedHashes.remove(name);
              if (expectedHash != null) {
                if (!expectedHash.equals(hash)) {
                  problems.add(name + " was changed");
                }
              } else if (!hash.isEmpty() && FILE_MANAGER_FILE.matcher(name).matches()) {
                ignoredFiles.add(name);
              } else if (!name.equals(FILE_NAME) && !name.equals(SIGNATURE_FILE_NAME)) {
                problems.add(name + " is not in the manifest");
              }
            });
    expectedHashes.keySet().forEach(name -> problems.add(name + " is missing"));
    return verifySignature(
        files.signature(), manifest, new Verification(null, "", fileCount, problems, ignoredFiles));
  }

  /** Returns {@code unsigned} with its signer, or with one more problem. */
  private static Verification verifySignature(
      byte @Nullable [] signatureFile, byte[] manifest, Verification unsigned) {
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
      return new Verification(
          signer,
          certificate.getVenueId(),
          unsigned.fileCount,
          unsigned.problems,
          unsigned.ignoredFiles);
    } catch (MalformedException | IllegalArgumentException exception) {
      unsigned.problems.add(
          SIGNATURE_FILE_NAME + " is not a valid signature: " + exception.getMessage());
      return unsigned;
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }
}
