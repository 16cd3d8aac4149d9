package org.guardmesh.system.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.enrollment.StaffFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the season's figures in docs/internals/assignments.md: a bundle's size and a node
 * process's start time, for 2,400 handhelds and 2,400 people, of whom 30% are new in each of 40
 * matches.
 */
final class SeasonBenchmark {
  private static final int GUARD_COUNT = 2400;
  private static final int NEW_STAFF_PER_MATCH = 720;
  private static final int MATCH_COUNT = 40;
  private static final int START_COUNT = 3;

  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private final List<VenueAuthority.StaffMember> staff = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void measureSeason() throws Exception {
    authority.enroll(
        IntStream.rangeClosed(1, GUARD_COUNT)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "pool-" + id,
                        id == 1 ? Role.SCREEN : Role.GUARD,
                        new Position(0, 0),
                        List.of("all")))
            .toList());
    addStaff(GUARD_COUNT);
    Path firstConfig = writeBundle("first");
    Path keptConfig = writeBundle("kept");
    long firstBytes = authority.issueCredentials(1).encode().length;
    long largestBytes = 0;
    long publishedBytes = 0;
    for (int matchNumber = 1; matchNumber <= MATCH_COUNT; matchNumber++) {
      int previousVersion = authority.getRoster().getVersion();
      addStaff(NEW_STAFF_PER_MATCH);
      publishedBytes +=
          authority.getRoster().getUpdatesFrom(previousVersion).stream()
              .mapToLong(update -> update.toByteArray().length)
              .sum();
      publishRoster(keptConfig, previousVersion);
      long bundleBytes = authority.issueCredentials(1).encode().length;
      largestBytes = Math.max(largestBytes, bundleBytes);
      // The last matches span a whole cycle from one checkpoint to the next.
      if (matchNumber > MATCH_COUNT - 5) {
        System.out.printf("match %d: bundle %d bytes%n", matchNumber, bundleBytes);
        printStartTimes(firstConfig, writeBundle("new-" + matchNumber), keptConfig);
      }
    }
    System.out.printf(
        "first bundle %d bytes, largest %d; %d published in a mean match%n",
        firstBytes, largestBytes, publishedBytes / MATCH_COUNT);
    assertThat(largestBytes).isLessThanOrEqualTo(2 * firstBytes);
  }

  /** Lists {@code count} new people in place of the oldest. */
  private void addStaff(int count) {
    List<StaffFile.Row> rows =
        IntStream.range(staff.size(), staff.size() + count)
            .mapToObj(
                index ->
                    new Person(
                        "S" + (100_000 + index),
                        "Person " + (100_000 + index),
                        List.of("zone-" + index % 40)))
            .map(
                person ->
                    new StaffFile.Row(person, authority.deriveSignInCode(person.staffId()), true))
            .toList();
    staff.addAll(StaffFile.deriveKeys(rows, authority.getRoster().getVenueId()));
    authority.setStaff(staff.subList(staff.size() - GUARD_COUNT, staff.size()));
  }

  private Path writeBundle(String name) throws IOException {
    Path bundle = Files.createDirectories(directory.resolve(name));
    Files.write(bundle.resolve("credentials.bin"), authority.issueCredentials(1).encode());
    return Files.writeString(
        bundle.resolve("node.conf"), "lan_interface = absent0\napi_port = 0\n");
  }

  private void publishRoster(Path config, int previousVersion) throws Exception {
    Process node = startNode(config);
    try {
      ApiClient client = ApiClient.forNode(NodeSettings.read(config));
      for (VenueUpdate update : authority.getRoster().getUpdatesFrom(previousVersion)) {
        client.post(
            "/venue-updates",
            Map.of("update", Base64.getEncoder().encodeToString(update.toByteArray())));
      }
      Thread.sleep(200);
    } finally {
      stopNode(node);
    }
  }

  private void printStartTimes(Path... configs) throws Exception {
    Map<Path, List<Long>> timesMs = new LinkedHashMap<>();
    for (int count = 0; count < START_COUNT; count++) {
      for (Path config : configs) {
        long startNs = System.nanoTime();
        Process node = startNode(config);
        timesMs
            .computeIfAbsent(config.getParent().getFileName(), unused -> new ArrayList<>())
            .add((System.nanoTime() - startNs) / 1_000_000);
        try {
          Object version =
              ApiClient.forNode(NodeSettings.read(config))
                  .get("/status", Map.of())
                  .get("roster_version");
          assertThat(version.equals(authority.getRoster().getVersion()))
              .isEqualTo(!config.equals(configs[0]));
        } finally {
          stopNode(node);
        }
      }
    }
    System.out.println("  start times in ms, by bundle: " + timesMs);
  }

  private static Process startNode(Path config) throws IOException {
    Process node =
        new ProcessBuilder("../guardmesh", "node", "--config", config.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(node.inputReader().readLine()).startsWith("ready");
    return node;
  }

  private static void stopNode(Process node) throws InterruptedException {
    node.destroy();
    node.waitFor();
  }
}
