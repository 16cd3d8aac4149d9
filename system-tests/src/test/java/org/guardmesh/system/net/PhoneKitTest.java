package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.guardmesh.cli.Main;
import org.guardmesh.node.NodeMain;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.phone.PhoneAuthority;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The kit of docs/operating/phones.md, in three network namespaces: phone - guard 1 - screen 2. */
class PhoneKitTest {
  private static final String ORIGIN = "https://10.46.0.1:8743";
  private static final String CONNECTED = "Command connected";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static Namespaces namespaces;
  private static PhoneBrowser phone;
  private static Process guardNode;

  @BeforeAll
  static void startVenue() throws Exception {
    Programs.findProgram("curl");
    Programs.findProgram("openssl");
    namespaces = new Namespaces();
    for (String name : List.of("1", "2", "phone")) {
      namespaces.add(name);
    }
    namespaces.addRadio(List.of(new int[] {1, 2}));
    Path roster =
        Files.writeString(
            directory.resolve("roster.csv"),
            """
            id,name,role,x_m,y_m,radio,talkgroups
            1,Gate,guard,0,0,true,all
            2,Command,screen,10,0,true,all
            """);
    String venue = "--venue=" + directory;
    runCommand("venue", "init", venue);
    runCommand("venue", "enroll", roster.toString(), venue, "--phone-interface=usb0");
    // The node is already running when its phone interface and its certificate appear.
    Path certificate = Files.move(getFile(1, "phone.pem"), directory.resolve("phone.pem"));
    guardNode = startNode(1);
    startNode(2);
    connectCable();
    Waits.waitUntil(
        "the node reports the missing certificate",
        () -> Files.readString(getFile(1, "log")).contains("phone.pem: no such file"));
    Files.move(certificate, getFile(1, "phone.pem"));
    phone =
        new PhoneBrowser(
            namespaces, "phone", directory.resolve("home"), directory.resolve("phone-root.crt"));
  }

  @AfterAll
  @SuppressWarnings("try") // The statement only closes what has started.
  static void stopVenue() throws Exception {
    try (Namespaces first = namespaces;
        PhoneBrowser second = phone) {
      phone = null;
    }
  }

  @Test
  @Gate
  void pairedPhoneRaisesAnEmergencyWithVideoUntilItIsUnpaired() throws Exception {
    phone.openPage(ORIGIN + "/#token=" + pairPhone());
    phone.waitForText(CONNECTED);
    try (SocketClient screen = connect(2)) {
      screen.call("watch", "source", 1);
      phone.holdUntilText("#emergency", "Delivered to command");
      assertThat(screen.call("read_alerts").at("/result/alerts/0/emergency").asBoolean()).isTrue();
      Waits.waitUntil("the screen receives video", () -> screen.getVideoFrames().size() > 30);
    }

    guardNode.destroyForcibly().waitFor();
    guardNode = startNode(1);
    try (SocketClient guard = connect(1)) {
      Waits.waitUntil("the phone publishes again", () -> isPublishing(guard));

      namespaces.runScript("1", "ip link delete usb0");
      Waits.waitUntil("the unplugged phone has released the camera", () -> !isPublishing(guard));
      phone.waitForText("check its cable");
      connectCable();
      Waits.waitUntil("the replugged phone publishes", () -> isPublishing(guard));

      runCommand("phone", "unpair", "--config=" + getFile(1, "node.conf"));
      phone.waitForText("Token refused. Pair this phone again");
      assertThat(isPublishing(guard)).isFalse();
    }
  }

  @Test
  void eachTokenWorksOnlyOnItsOwnListenerAndTheMeshReachesNone() throws Exception {
    String previousToken = pairPhone();
    String token = pairPhone();
    String loopbackToken = DataDirectory.findToken(getFile(1, "data"));
    namespaces.runScript("2", "ip route add 10.46.0.1 via 10.44.0.1");

    assertThat(fetchStatusCode("phone", ORIGIN, previousToken)).isEqualTo("401");
    assertThat(fetchStatusCode("phone", ORIGIN, loopbackToken)).isEqualTo("401");
    assertThat(fetchStatusCode("1", "http://127.0.0.1:8700", token)).isEqualTo("401");
    assertThat(fetchStatusCode("phone", "http://10.46.0.1:8743", token)).isEqualTo("000");
    assertThat(fetchStatusCode("phone", "http://10.46.0.1:8700", loopbackToken)).isEqualTo("000");
    assertThat(fetchStatusCode("2", ORIGIN, token)).isEqualTo("000");
    assertThat(fetchStatusCode("2", "https://10.44.0.1:8743", token)).isEqualTo("000");
    assertThat(fetchStatusCode("2", "http://10.44.0.1:8700", loopbackToken)).isEqualTo("000");
  }

  @Test
  void browserRejectsTheRootsCertificatesForOtherNames() throws Exception {
    namespaces.runScript("phone", "ip address add 10.46.0.99/32 dev lo");

    openTestServer(GeneralName.iPAddress, "10.46.0.99", 9001);
    phone.waitForText("s_server");
    openTestServer(GeneralName.iPAddress, "127.0.0.1", 9002);
    phone.waitForText("ERR_CERT_");
    openTestServer(GeneralName.dNSName, "localhost", 9003);
    phone.waitForText("ERR_CERT_");
  }

  @Test
  void nodeWithoutAPhoneLoadsNoTlsClass() throws Exception {
    connect(2).close();
    pairPhone();

    assertThat(getFile(1, "classes")).content().contains("sun.security.ssl.");
    assertThat(Files.readAllLines(getFile(2, "classes")))
        .isNotEmpty()
        .noneMatch(line -> line.matches(".*(\\.ssl\\.|node\\.phone\\.|PhoneListener|zxing).*"));
  }

  /**
   * Opens a server in the phone's namespace whose certificate, from the root, names {@code host}.
   */
  private static void openTestServer(int nameType, String host, int port) throws Exception {
    Path file = directory.resolve(port + ".pem");
    PhoneAuthority.open(directory, "")
        .writeCertificate(file, "test", new GeneralName(nameType, host));
    Process server =
        namespaces.startProgram(
            "phone",
            directory.resolve("openssl.log"),
            List.of(
                "openssl",
                "s_server",
                "-www",
                "-accept",
                String.valueOf(port),
                "-cert",
                file.toString()));
    assertThat(server.inputReader().lines().anyMatch(line -> line.startsWith("ACCEPT"))).isTrue();
    phone.openPage("https://" + host + ":" + port);
  }

  private static void connectCable() throws Exception {
    namespaces.connect("1", "usb0", "phone", "eth0");
    namespaces.runScript("1", "ip address add 10.46.0.1/15 dev usb0");
    namespaces.runScript("phone", "ip address add 10.47.0.1/15 dev eth0");
  }

  /** Returns a new token, once the node accepts it. */
  private static String pairPhone() throws Exception {
    String output = runCommand("phone", "pair", "--config=" + getFile(1, "node.conf"));
    String token = output.replaceAll("(?s).*#token=(\\w+).*", "$1");
    Waits.waitUntil("the token works", () -> fetchStatusCode("phone", ORIGIN, token).equals("200"));
    return token;
  }

  /** Returns the HTTP status of a request from {@code namespace}, or 000 without a response. */
  private static String fetchStatusCode(String namespace, String origin, String token)
      throws Exception {
    return namespaces.runScript(
        namespace,
        "curl -s --noproxy '*' -o /dev/null -w '%%{http_code}' --cacert '%s' --oauth2-bearer %s %s/api/v1/status || true"
            .formatted(directory.resolve("phone-root.crt"), token, origin));
  }

  private static boolean isPublishing(SocketClient client) throws Exception {
    return client.call("get_status").at("/result/publishing").asBoolean();
  }

  private static SocketClient connect(int deviceId) throws Exception {
    return new SocketClient(
        namespaces.forwardPort(String.valueOf(deviceId), ApiSettings.DEFAULT_PORT),
        DataDirectory.findToken(getFile(deviceId, "data")));
  }

  private static Process startNode(int deviceId) throws Exception {
    Process node =
        namespaces.startProgram(
            String.valueOf(deviceId),
            getFile(deviceId, "log"),
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx96m",
                "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED",
                "-Xlog:class+load:file=" + getFile(deviceId, "classes") + ":none",
                "-cp",
                System.getProperty("java.class.path"),
                NodeMain.class.getName(),
                getFile(deviceId, "node.conf").toString()));
    assertThat(node.inputReader().readLine())
        .as(Files.readString(getFile(deviceId, "log")))
        .startsWith("ready");
    return node;
  }

  private static Path getFile(int deviceId, String name) {
    return directory.resolve("bundles/" + deviceId + "/" + name);
  }

  private static String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    assertThat(new CommandLine(Main.class).setOut(new PrintWriter(output)).execute(arguments))
        .isZero();
    return output.toString();
  }
}
