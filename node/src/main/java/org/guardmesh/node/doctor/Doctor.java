package org.guardmesh.node.doctor;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.service.revocation.StoredUpdates;
import org.guardmesh.node.api.BatteryFile;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.FloorPlan;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.config.PhoneSettings;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.net.InterfaceBinding;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.DataOwner;
import org.guardmesh.node.storage.IoErrors;
import org.guardmesh.node.wifi.InjectionSocket;
import org.guardmesh.node.wifi.WifiDevice;
import org.jspecify.annotations.Nullable;

/**
 * Checks a device's configuration, credentials, interfaces, disk and API port, changing no data.
 */
public final class Doctor {
  /** The MTU that carries the largest datagram without fragmentation. */
  private static final int MIN_MTU_BYTES = Host.MAX_DATAGRAM_BYTES + 28;

  private static final long MIN_FREE_BYTES = 100L << 20;

  /** An alert waits for the sender's sync before its first transmission. */
  private static final long MAX_SYNC_MS = 100;

  /** How a check ended. A node cannot do its job with a {@code FAIL}. */
  public enum Verdict {
    OK,
    WARN,
    FAIL
  }

  /** The outcome of one check. */
  public record Finding(Verdict verdict, String check, String detail) {}

  /** Returns a warning if every user can read {@code file}, which has secrets. */
  public static Optional<Finding> examineFileMode(String check, Path file) throws IOException {
    return Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)
        ? Optional.of(
            new Finding(
                Verdict.WARN, check, "every user can read " + file + "; run chmod 600 on it"))
        : Optional.empty();
  }

  private interface Check {
    void run(String name) throws IOException;
  }

  private final NodeSettings settings;
  private final List<Finding> findings = new ArrayList<>();
  private final List<PortChecks.Binding> interfaceBindings = new ArrayList<>();
  private @Nullable String owner;
  private boolean isApiPortInUse;
  private int deviceCount;
  private @Nullable RadioChecks radioChecks;

  private Doctor(NodeSettings settings) {
    this.settings = settings;
  }

  public static List<Finding> examine(NodeSettings settings) {
    Doctor doctor = new Doctor(settings);
    doctor.runCheck("api", name -> doctor.probeApiPort());
    doctor.runCheck("credentials", doctor::checkCredentials);
    for (Medium medium : settings.interfaces().getMedia()) {
      doctor.runCheck(
          medium.name().toLowerCase(Locale.ROOT), name -> doctor.checkInterface(name, medium));
    }
    doctor.runCheck("disk", doctor::checkDisk);
    doctor.runCheck("disk", doctor::checkUpdatesDirectory);
    doctor.runCheck("disk", doctor::checkRecordDirectory);
    doctor.runCheck("api", doctor::checkApi);
    doctor.runCheck("rtp", name -> doctor.checkRtpPorts());
    doctor.runCheck("floor_plan", doctor::checkFloorPlan);
    doctor.runCheck("phone", doctor::checkPhone);
    doctor.runCheck("battery", doctor::checkBattery);
    return doctor.findings;
  }

  private void runCheck(String name, Check check) {
    try {
      check.run(name);
    } catch (IOException exception) {
      addFinding(Verdict.FAIL, name, IoErrors.describe(exception));
    } catch (InputException exception) {
      addFinding(Verdict.FAIL, name, String.valueOf(exception.getMessage()));
    }
  }

  private void addFinding(Verdict verdict, String name, String detail) {
    findings.add(new Finding(verdict, name, detail));
  }

  private void checkBattery(String name) {
    if (settings.batteryFile() != null) {
      addFinding(Verdict.OK, name, BatteryFile.readPercent(settings.batteryFile()) + "% charged");
    }
  }

  /** A running node holds its RTP ports, and reports the others in its status. */
  private void checkRtpPorts() throws IOException {
    if (!isApiPortInUse) {
      PortChecks.checkRtpPorts(settings.rtp(), interfaceBindings);
    }
  }

  private void checkFloorPlan(String name) throws IOException {
    FloorPlan plan = settings.api().map().floorPlan();
    if (plan != null) {
      addFinding(Verdict.OK, name, plan.imageFile() + " has " + plan.readImage().length + " bytes");
    }
  }

  private void checkCredentials(String name) throws IOException {
    Path file = settings.credentialsFile();
    Credentials credentials = CredentialsFile.read(file);
    Member member = credentials.getMember();
    deviceCount = credentials.getRoster().listMembers().size();
    owner = DataOwner.formatOwner(credentials);
    settings.checkMember(member);
    if (hasStoredRevocation(credentials)) {
      throw new InputException("device " + member.id() + " is revoked; enroll it under a new ID");
    }
    addFinding(
        Verdict.OK,
        name,
        "device %d (%s), %s of venue %s"
            .formatted(
                member.id(),
                member.name(),
                member.getRoleName(),
                credentials.getRoster().getVenueId()));
    examineFileMode(name, file).ifPresent(findings::add);
  }

  private boolean hasStoredRevocation(Credentials credentials) throws IOException {
    List<VenueUpdate> updates = new ArrayList<>();
    String ownerName = DataOwner.formatOwner(credentials);
    List<Path> directories = new ArrayList<>(DataOwner.listUpdateArchives(settings, ownerName));
    directories.add(settings.dataDirectory().resolve("store"));
    directories.add(settings.updatesDirectory().resolve(ownerName));
    for (Path directory : directories) {
      if (Files.isDirectory(directory)) {
        try (DirectoryStream<Path> files =
            Files.newDirectoryStream(directory, StoredUpdates.FILE_PREFIX + "*")) {
          for (Path file : files) {
            StoredUpdates.parseFile(
                Files.readAllBytes(file), credentials.getRoster(), updates::add);
          }
        }
      }
    }
    return updates.stream().anyMatch(update -> update.revokesDevice(credentials.getDeviceId()));
  }

  private void checkInterface(String name, Medium medium) throws IOException {
    int uplinkPort = settings.interfaces().uplinkPort();
    String interfaceName = settings.interfaces().findInterfaceName(medium);
    if (interfaceName == null) {
      if (uplinkPort != 0 && !isApiPortInUse) {
        interfaceBindings.add(
            PortChecks.checkPort("uplink_port", new InetSocketAddress(uplinkPort)));
      }
      addFinding(
          Verdict.OK,
          name,
          uplinkPort != 0
              ? "receives guards on UDP port " + uplinkPort
              : settings.interfaces().relays().size()
                  + " relay addresses, through the default route");
      return;
    }
    WifiDevice device = medium == Medium.RADIO ? WifiDevice.find(interfaceName) : null;
    if (device != null) {
      radioChecks = new RadioChecks(device, settings.interfaces().broadcastMbps(), findings);
      radioChecks.checkDriver(deviceCount);
      if (device.isMonitor()) {
        InjectionSocket.checkDevice(device);
        addFinding(Verdict.OK, name, interfaceName + " is up");
        return;
      }
    }
    InterfaceBinding binding = InterfaceBinding.lookUp(interfaceName, medium).get(0);
    if (!isApiPortInUse && medium == Medium.UPLINK) {
      interfaceBindings.add(
          PortChecks.checkPort(
              "uplink_port", new InetSocketAddress(binding.address(), uplinkPort)));
    } else if (!isApiPortInUse) {
      interfaceBindings.add(
          PortChecks.checkPort(
              "mesh_port",
              new InetSocketAddress(binding.address(), settings.interfaces().meshPort())));
    }
    addFinding(Verdict.OK, name, interfaceName + " is up at " + binding.address().getHostAddress());
    int mtu = NetworkInterface.getByName(interfaceName).getMTU();
    if (mtu < MIN_MTU_BYTES) {
      addFinding(
          Verdict.WARN,
          name,
          interfaceName + " has MTU " + mtu + "; datagrams fragment below " + MIN_MTU_BYTES);
    }
  }

  private void checkDisk(String name) throws IOException {
    Path directory = findExistingAncestor(settings.dataDirectory());
    long syncMs = measureSyncMs(directory);
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    addFinding(
        Verdict.OK,
        name,
        "%s is writable: %d MiB free, a sync takes %d ms"
            .formatted(directory, freeBytes >> 20, syncMs));
    if (freeBytes < MIN_FREE_BYTES) {
      addFinding(Verdict.WARN, name, "under " + (MIN_FREE_BYTES >> 20) + " MiB is free");
    }
    if (syncMs > MAX_SYNC_MS) {
      addFinding(Verdict.WARN, name, "a sync over " + MAX_SYNC_MS + " ms delays every alert");
    }
    checkPersistent(name, "data_directory", settings.dataDirectory());
  }

  private void checkPersistent(String name, String setting, Path directory) throws IOException {
    if (Files.getFileStore(findExistingAncestor(directory)).type().equals("tmpfs")) {
      addFinding(
          Verdict.FAIL,
          name,
          setting + " " + directory + " is in memory (tmpfs), so a power loss would erase it");
    }
  }

  private static long measureSyncMs(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "doctor", null);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long startNs = System.nanoTime();
      channel.write(ByteBuffer.allocate(256));
      channel.force(false);
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    } finally {
      Files.delete(file);
    }
  }

  /** The node creates a missing directory, so its nearest existing ancestor must be writable. */
  public static Path findExistingAncestor(Path path) {
    Path directory = path.toAbsolutePath();
    while (Files.notExists(directory)) {
      directory = Objects.requireNonNull(directory.getParent());
    }
    return directory;
  }

  private void checkUpdatesDirectory(String name) {
    checkWritable(name, "updates_directory", settings.updatesDirectory());
  }

  private void checkRecordDirectory(String name) {
    RecorderSettings recorder = settings.recorder();
    if (recorder == null) {
      return;
    }
    checkWritable(name, "record_directory", recorder.directory());
    long freeBytes = findExistingAncestor(recorder.directory()).toFile().getUsableSpace();
    if (freeBytes <= recorder.reserveBytes()) {
      addFinding(
          Verdict.FAIL,
          name,
          "record_directory %s has %d MiB free; recording needs more than record_reserve_mib (%d)"
              .formatted(recorder.directory(), freeBytes >> 20, recorder.reserveBytes() >> 20));
    }
  }

  private void checkWritable(String name, String setting, Path directory) {
    try {
      measureSyncMs(findExistingAncestor(directory));
      checkPersistent(name, setting, directory);
    } catch (IOException exception) {
      addFinding(
          Verdict.FAIL,
          name,
          "cannot write to " + setting + " " + directory + ": " + IoErrors.describe(exception));
    }
  }

  private void checkPhone(String name) throws IOException {
    PhoneSettings phone = settings.api().phone();
    if (phone != null) {
      int deviceId = CredentialsFile.read(settings.credentialsFile()).getDeviceId();
      PhoneChecks.checkLink(phone, deviceId, findings);
    }
  }

  private int findApiPort() throws IOException {
    return settings.api().port() != 0
        ? settings.api().port()
        : DataDirectory.findApiPort(settings.dataDirectory());
  }

  private void probeApiPort() throws IOException {
    try {
      new ServerSocket(findApiPort(), 1, NetUtil.LOCALHOST4).close();
    } catch (BindException exception) {
      isApiPortInUse = true;
    }
  }

  private void checkApi(String name) throws IOException {
    int port = findApiPort();
    if (isApiPortInUse) {
      checkRunningNode(name, port);
    } else {
      addFinding(Verdict.OK, name, "api_port " + port + " is free; the node is not running on it");
    }
  }

  private void checkRunningNode(String name, int port) throws IOException {
    Map<String, Object> status;
    try {
      status = ApiClient.forNode(settings).get("/status", Map.of());
    } catch (IOException exception) {
      throw new IOException(
          "another program uses api_port " + port + " (" + exception.getMessage() + ")", exception);
    }
    addFinding(
        Verdict.OK,
        name,
        "the node is running, with " + status.get("neighbor_count") + " neighbors");
    String runningOwner = status.get("venue") + "-" + status.get("id");
    if (owner != null && !owner.equals(runningOwner)) {
      addFinding(
          Verdict.FAIL,
          "node",
          "it runs as venue and device " + runningOwner + ", not " + owner + "; restart it");
    }
    findings.addAll(StatusChecks.checkStatus(status));
    if (settings.recorder() != null && !status.containsKey("recorder")) {
      addFinding(
          Verdict.WARN,
          "node",
          "release " + status.get("version") + " does not report whether it records");
    } else if (settings.recorder() != null && status.get("recorder") == null) {
      addFinding(Verdict.FAIL, "node", "not_recording: it runs without record = true; restart it");
    }
    if (radioChecks != null
        && status.get("radio_signals") instanceof Map<?, ?> signals
        && ApiClient.forNode(settings).get("/counters", Map.of()).get("counters")
            instanceof Map<?, ?> counters) {
      radioChecks.checkMeasurements(signals, counters);
    }
  }
}
