package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.evidence.export.ExportManifest;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The signature on an export, as a directory and as the ZIP files that people make of it. */
class ExportVerificationTest extends RecordingTestBase {
  private static final int SCREEN = 9;
  private static final byte[] EDITED = "edited".getBytes(StandardCharsets.UTF_8);

  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);

  @BeforeEach
  void writeRecording() throws IOException {
    authority.enroll(
        List.of(new Member(SCREEN, "Control", Role.SCREEN, new Position(0, 0), List.of())));
    writeRun(0, createVideo(0, 5));
  }

  private void exportSigned() throws IOException {
    Files.write(directory.resolve("credentials.bin"), authority.issueCredentials(SCREEN).encode());
    exportTimeline(ExportSelection.ALL);
  }

  /** Returns a ZIP file with {@code extraEntries}, and then the export under {@code prefix}. */
  private String createZip(String prefix, Map<String, byte[]> extraEntries) throws IOException {
    List<Map.Entry<String, byte[]>> entries = new ArrayList<>(extraEntries.entrySet());
    try (Stream<Path> files = Files.list(output)) {
      for (Path file : files.toList()) {
        entries.add(Map.entry(prefix + file.getFileName(), Files.readAllBytes(file)));
      }
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes, Charset.forName("IBM437"))) {
      for (Map.Entry<String, byte[]> entry : entries) {
        zip.putNextEntry(new ZipEntry(entry.getKey()));
        zip.write(entry.getValue());
      }
    }
    return bytes.toString(StandardCharsets.ISO_8859_1);
  }

  private ExportManifest.Verification verifyZip(String bytes) throws IOException {
    return ExportManifest.verifyExport(
        Files.writeString(directory.resolve("export.zip"), bytes, StandardCharsets.ISO_8859_1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "./", "fight/", "Cases/Tribüne 4/", "fight\\"})
  void zipOfAnUnchangedDirectoryVerifies(String prefix) throws IOException {
    exportSigned();
    ExportManifest.Verification result =
        verifyZip(createZip(prefix, Map.of("fight/", new byte[0])));

    assertThat(result.problems()).isEmpty();
    assertThat(result.fileCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeline.csv", "./timeline.csv", "TIMELINE.CSV", "../timeline.csv"})
  void zipWithASecondTimelineFails(String name) throws IOException {
    exportSigned();
    String placeholder = "x".repeat(name.length());
    String zip = createZip("", Map.of(placeholder, EDITED)).replace(placeholder, name);

    assertThat(verifyZip(zip).problems()).anyMatch(problem -> problem.matches("(?i).*timeline.*"));
  }

  @Test
  void zipWithAnEntryThatOnlyAStreamingReaderSeesFails() throws IOException {
    exportSigned();
    String forged = createZip("", Map.of("timelinX.csv", EDITED)).replace("timelinX", "timeline");
    String hiddenEntry = forged.substring(0, forged.indexOf("PK\3\4", 1));

    assertThat(verifyZip(hiddenEntry + createZip("", Map.of())).problems()).isNotEmpty();
  }

  /** Such a ZIP file has stored entries whose sizes follow their data. */
  @Test
  void zipThatWasWrittenToAPipeVerifies() throws IOException {
    try (InputStream zip = getClass().getResourceAsStream("streamed.zip")) {
      assertThat(verifyZip(new String(zip.readAllBytes(), StandardCharsets.ISO_8859_1)).problems())
          .containsExactly("SHA256SUMS.sig is not a valid signature: the file is missing");
    }
  }

  @Test
  void guardsCredentialsOrADamagedPathLeaveTheExportUnsigned() throws IOException {
    authority.enroll(List.of(new Member(2, "Guard", Role.GUARD, new Position(0, 0), List.of())));
    Files.write(directory.resolve("credentials.bin"), authority.issueCredentials(2).encode());
    exportTimeline(ExportSelection.ALL);
    assertThat(output.resolve(ExportManifest.SIGNATURE_FILE_NAME)).doesNotExist();

    Files.write(getRecording().resolve(Segments.CREDENTIALS_PATH_FILE_NAME), new byte[] {-1});
    assertThat(exportTimeline(ExportSelection.ALL)).contains("5 frames");
  }

  @Test
  void fileManagersFilesAreNotChangedEvidence() throws IOException {
    exportSigned();
    Files.write(output.resolve(".DS_Store"), EDITED);
    Files.write(output.resolve("Thumbs.db"), EDITED);
    assertThat(listProblems()).isEmpty();
    assertThat(ExportManifest.verifyExport(output).ignoredFiles())
        .containsExactly(".DS_Store", "Thumbs.db");

    assertThat(verifyZip(createZip("a/", Map.of("__MACOSX/a/._SHA256SUMS", EDITED))).problems())
        .isEmpty();
    assertThat(verifyZip(createZip("a/", Map.of("b/timeline.csv", EDITED))).problems())
        .containsExactly("/b/timeline.csv is not in the manifest");
    assertThatThrownBy(() -> verifyZip(createZip("a/", Map.of("b/SHA256SUMS", EDITED))))
        .hasMessageContaining("more than one export");
  }

  @Test
  void verificationFindsEveryKindOfChange() throws IOException {
    exportTimeline(ExportSelection.ALL);
    assertThat(listProblems()).singleElement().asString().contains("SHA256SUMS.sig", "missing");

    exportSigned();
    assertThat(ExportManifest.verifyExport(output))
        .isEqualTo(
            new ExportManifest.Verification(
                authority.getRoster().findMember(SCREEN),
                authority.getRoster().getVenueId(),
                3,
                List.of(),
                List.of()));

    Files.writeString(output.resolve("timeline.csv"), "edited");
    Files.move(output.resolve("0001-20270101T000000Z-video-1.webm"), output.resolve("other.webm"));
    assertThat(listProblems())
        .containsExactly(
            "other.webm is not in the manifest",
            "timeline.csv was changed",
            "0001-20270101T000000Z-video-1.webm is missing");

    exportTimeline(ExportSelection.ALL);
    Files.delete(output.resolve("timeline.csv"));
    Files.write(
        output.resolve("SHA256SUMS"),
        Files.readAllLines(output.resolve("SHA256SUMS")).subList(0, 2));
    assertThat(listProblems()).singleElement().asString().endsWith("SHA256SUMS was changed");
  }

  private List<String> listProblems() throws IOException {
    return ExportManifest.verifyExport(output).problems();
  }
}
