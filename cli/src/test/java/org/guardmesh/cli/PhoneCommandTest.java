package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.imageio.ImageIO;
import org.guardmesh.node.phone.PairingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** PhoneKitTest has the running node and the browser. */
final class PhoneCommandTest {
  private static final String LINK_PREFIX = "https://10.46.9.96:8743/#token=";

  @TempDir Path directory;
  private String output = "";

  @BeforeEach
  void createVenue() throws IOException {
    Files.writeString(
        directory.resolve("roster.csv"),
        """
        id,name,role,x_m,y_m,radio,talkgroups
        1,Concourse,guard,0,0,true,all
        2,Command,screen,0,0,true,all
        2400,Gate,guard,0,0,true,all
        """);
    assertThat(runCommand("venue init --venue @venue")).isZero();
    assertThat(enroll("usb0")).isZero();
  }

  @Test
  void imageHoldsTheOnlyValidToken() throws Exception {
    assertThat(runOnGate("phone pair --output @code.png")).isZero();

    BufferedImage image = ImageIO.read(directory.resolve("code.png").toFile());
    int size = image.getWidth();
    String link = decodeQrCode(size, size, image.getRGB(0, 0, size, size, null, 0, size));
    assertThat(link).startsWith(LINK_PREFIX);
    String token = link.substring(LINK_PREFIX.length());
    assertThat(readTokenHash()).isEqualTo(PairingFile.hashToken(token));
    assertThat(output).doesNotContain(token);

    assertThat(runOnGate("phone unpair")).isZero();
    assertThat(readTokenHash()).isEmpty();
  }

  @Test
  void terminalCodeHoldsThePrintedLink() throws Exception {
    assertThat(runOnGate("phone pair")).isZero();

    List<String> rows =
        output
            .lines()
            .filter(line -> line.startsWith("\u001b"))
            .map(line -> line.replaceAll("\u001b.*?m", ""))
            .toList();
    int scale = 4;
    int width = scale * rows.get(0).length();
    int[] pixels = new int[width * 2 * scale * rows.size()];
    for (int index = 0; index < pixels.length; index++) {
      int y = index / width / scale;
      char cell = rows.get(y / 2).charAt(index % width / scale);
      pixels[index] = cell == '█' || cell == (y % 2 == 0 ? '▀' : '▄') ? 0 : 0xffffff;
    }
    String link = decodeQrCode(width, pixels.length / width, pixels);
    assertThat(link).startsWith(LINK_PREFIX);
    assertThat(output.lines()).contains(link);
  }

  @ParameterizedTest
  @CsvSource({
    "phone pair --output @missing/code.png, no such directory",
    "phone pair --output @roster.csv, ends in .png",
    "status --url http://192.0.2.1:8700/#token=secret, plain http would expose the token"
  })
  void badInputNamesTheCauseAndKeepsThePairing(String command, String expected) throws IOException {
    runOnGate("phone pair");
    String hash = readTokenHash();

    assertThat(runOnGate(command)).isEqualTo(Main.EXIT_BAD_INPUT);

    assertThat(output).contains(expected);
    assertThat(readTokenHash()).isNotEmpty().isEqualTo(hash);
  }

  @Test
  void certificateOfAnotherDeviceOrADamagedOneIsRefused() throws IOException {
    Path certificate = directory.resolve("venue/bundles/2400/phone.pem");
    Files.copy(
        directory.resolve("venue/bundles/1/phone.pem"),
        certificate,
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runOnGate("phone pair")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output).contains("does not certify 10.46.9.96");

    Files.writeString(certificate, Files.readString(certificate).substring(0, 300));
    assertThat(runOnGate("doctor")).isEqualTo(Main.EXIT_FAILED);
    assertThat(output).containsPattern("fail +phone .*invalid certificate file");
  }

  @Test
  void renewalKeepsTheRootAndNeedsItsKey() throws IOException {
    String root = Files.readString(directory.resolve("venue/phone-root.crt"));
    String certificate = Files.readString(directory.resolve("venue/bundles/1/phone.pem"));

    assertThat(enroll("usb0")).isZero();

    assertThat(directory.resolve("venue/phone-root.crt"))
        .hasContent(root)
        .content()
        .doesNotContain("PRIVATE");
    assertThat(directory.resolve("venue/bundles/1/phone.pem")).content().isNotEqualTo(certificate);
    assertThat(directory.resolve("venue/bundles/2/phone.pem")).doesNotExist();

    Files.delete(directory.resolve("venue/phone-root.key"));
    assertThat(enroll("usb0")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(directory.resolve("venue/phone-root.crt")).hasContent(root);
  }

  @Test
  void meshInterfaceCannotBeThePhoneInterface() {
    assertThat(enroll("wlan0")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output).contains("--phone-interface: must differ");
  }

  private static String decodeQrCode(int width, int height, int[] pixels) throws Exception {
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new HybridBinarizer(new RGBLuminanceSource(width, height, pixels))),
            Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }

  private String readTokenHash() throws IOException {
    return new PairingFile(directory.resolve("venue/bundles/2400/phone-pairing")).readTokenHash();
  }

  private int enroll(String phoneInterface) {
    return runCommand(
        "venue enroll @roster.csv --venue @venue --phone-interface " + phoneInterface);
  }

  private int runOnGate(String command) {
    return runCommand(command + " --config @venue/bundles/2400/node.conf");
  }

  /** Runs {@code command}, in which {@code @} stands for the temporary directory. */
  private int runCommand(String command) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    String[] arguments = command.split(" ", -1);
    Arrays.setAll(arguments, index -> arguments[index].replace("@", directory + "/"));
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    output = text.toString();
    return exitCode;
  }
}
