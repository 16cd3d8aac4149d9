package org.guardmesh.lab.clip;

import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Font;
import java.awt.GradientPaint;
import java.awt.Graphics2D;
import java.awt.RenderingHints;
import java.awt.geom.Ellipse2D;
import java.awt.geom.Line2D;
import java.awt.image.BufferedImage;
import java.awt.image.DataBufferByte;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Regenerates the demo's video, preview and speech. It needs ffmpeg and espeak-ng:
 *
 * <pre>
 * java lab/src/test/java/org/guardmesh/lab/clip/DemoClipGenerator.java \
 *     lab/src/main/resources/org/guardmesh/lab/clip
 * </pre>
 */
public final class DemoClipGenerator {
  private static final int WIDTH = 1280;
  private static final int HEIGHT = 720;
  private static final int HORIZON_Y = 300;
  private static final int FRAME_COUNT = 180;
  private static final int BYSTANDER_COUNT = 44;

  private static final String ENCODE_VIDEO =
      """
      ffmpeg -v error -y -f rawvideo -pix_fmt bgr24 -s 1280x720 -r 30 -i -
      -vf noise=c0s=6:c0f=t -pix_fmt yuv420p -c:v libvpx -deadline realtime -cpu-used -4 -threads 1
      -lag-in-frames 0 -auto-alt-ref 0 -error-resilient default -b:v 1200k -minrate 1200k
      -maxrate 1200k -bufsize 1200k -rc_init_occupancy 400k -qmin 2 -qmax 63 -g 60 -keyint_min 60
      -max-intra-rate 300 -ts-parameters ts_number_layers=3:ts_target_bitrate=300,600,1200\
      :ts_rate_decimator=4,2,1:ts_periodicity=4:ts_layer_id=0,2,1,2:ts_layering_mode=3""";
  private static final String ENCODE_PREVIEW =
      """
      ffmpeg -v error -y -f rawvideo -pix_fmt bgr24 -s 1280x720 -i -
      -vf scale=320:-2 -c:v libwebp -quality 10""";
  private static final String ENCODE_SPEECH =
      """
      ffmpeg -v error -y -i - -map 0:a -ar 48000 -ac 1 -c:a libopus -b:a 32k -vbr off
      -application voip -frame_duration 20 -f data""";
  private static final String SPEECH_TEXT =
      "Control, there is a fight at the north gate. Two people. Send a response team.";

  private DemoClipGenerator() {}

  /** Writes the resources to the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path outputDirectory = Files.createDirectories(Path.of(arguments[0]));
    Process videoEncoder = startEncoder(ENCODE_VIDEO, outputDirectory.resolve("video.ivf"));
    try (OutputStream input = videoEncoder.getOutputStream()) {
      for (int index = 0; index < FRAME_COUNT; index++) {
        input.write(renderFrame(2 * Math.PI * index / FRAME_COUNT));
      }
    }
    Process previewEncoder = startEncoder(ENCODE_PREVIEW, outputDirectory.resolve("preview.webp"));
    try (OutputStream input = previewEncoder.getOutputStream()) {
      input.write(renderFrame(0));
    }
    Process speechEncoder = startEncoder(ENCODE_SPEECH, outputDirectory.resolve("speech.bin"));
    try (OutputStream input = speechEncoder.getOutputStream()) {
      new ProcessBuilder("espeak-ng", "--stdout", SPEECH_TEXT)
          .start()
          .getInputStream()
          .transferTo(input);
    }
    if (videoEncoder.waitFor() != 0
        || previewEncoder.waitFor() != 0
        || speechEncoder.waitFor() != 0) {
      throw new IOException("ffmpeg exited with a non-zero status");
    }
  }

  private static Process startEncoder(String commandLine, Path output) throws IOException {
    List<String> command = new ArrayList<>(List.of(commandLine.split("\\s+")));
    command.add(output.toString());
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Returns BGR pixels. Every motion is periodic in {@code phase}, so that the clip loops. */
  private static byte[] renderFrame(double phase) {
    BufferedImage image = new BufferedImage(WIDTH, HEIGHT, BufferedImage.TYPE_3BYTE_BGR);
    Graphics2D scene = image.createGraphics();
    scene.setRenderingHint(RenderingHints.KEY_ANTIALIASING, RenderingHints.VALUE_ANTIALIAS_ON);
    Graphics2D overlay = (Graphics2D) scene.create();
    scene.translate(30 * Math.sin(phase), 6 * Math.sin(3 * phase));
    drawConcourse(scene);

    Random random = new Random(1);
    for (int index = 0; index < BYSTANDER_COUNT; index++) {
      double depth = 0.12 + 0.4 * index / BYSTANDER_COUNT;
      double offset = random.nextDouble(2 * Math.PI);
      double x = random.nextInt(WIDTH) + 260 * depth * Math.sin(phase + offset);
      Color shirt = Color.getHSBColor(random.nextFloat(), 0.45f, random.nextFloat(0.3f, 0.7f));
      drawPerson(scene, x, depth, shirt, Math.sin(6 * phase + offset), 0);
    }
    double centerX = WIDTH / 2.0 + 90 * Math.sin(2 * phase);
    double swing = Math.sin(5 * phase);
    drawPerson(scene, centerX - 85 + 20 * swing, 0.85, new Color(0xc0392b), swing, 1 + swing);
    drawPerson(scene, centerX + 85 + 20 * swing, 0.87, new Color(0x2e6fbf), -swing, swing - 1);

    overlay.setColor(Color.WHITE);
    overlay.setFont(new Font(Font.SANS_SERIF, Font.BOLD, 26));
    overlay.drawString("SYNTHETIC DEMO CLIP", 480, 690);
    return ((DataBufferByte) image.getRaster().getDataBuffer()).getData();
  }

  private static void drawConcourse(Graphics2D scene) {
    scene.setPaint(new GradientPaint(0, 0, new Color(0x1c222b), 0, HORIZON_Y, new Color(0x46505c)));
    scene.fillRect(-50, -50, WIDTH + 100, HORIZON_Y + 50);
    scene.setPaint(
        new GradientPaint(0, HORIZON_Y, new Color(0x55534e), 0, HEIGHT, new Color(0x8a857a)));
    scene.fillRect(-50, HORIZON_Y, WIDTH + 100, HEIGHT);
    scene.setColor(new Color(0x4a4843));
    for (int column = -12; column <= 12; column++) {
      scene.drawLine(WIDTH / 2 + column * 60, HORIZON_Y, WIDTH / 2 + column * 260, HEIGHT + 20);
    }
    scene.setFont(new Font(Font.SANS_SERIF, Font.BOLD, 28));
    for (int gate = 0; gate < 4; gate++) {
      int x = 80 + gate * 310;
      scene.setColor(new Color(0x11151a));
      scene.fillRect(x, 160, 190, HORIZON_Y - 160);
      scene.setColor(new Color(0x1e7d4b));
      scene.fillRect(x, 110, 190, 44);
      scene.setColor(Color.WHITE);
      scene.drawString("GATE " + (char) ('A' + gate), x + 40, 142);
    }
  }

  /**
   * Draws a figure.
   *
   * @param depth 0 at the horizon and 1 at the bottom edge
   * @param stride the leg position, -1 to 1
   * @param reach how far the arms are raised: positive to the right, negative to the left
   */
  private static void drawPerson(
      Graphics2D scene, double x, double depth, Color shirt, double stride, double reach) {
    Graphics2D figure = (Graphics2D) scene.create();
    figure.translate(x, HORIZON_Y + depth * (HEIGHT - HORIZON_Y));
    figure.scale(0.55 + 1.7 * depth, 0.55 + 1.7 * depth);
    figure.setColor(new Color(0, 0, 0, 60));
    figure.fill(new Ellipse2D.Double(-30, -2, 60, 12));
    drawLimb(figure, new Color(0x20242c), 15, new Line2D.Double(-6, -75, -8 + 14 * stride, 0));
    drawLimb(figure, new Color(0x2a2f39), 15, new Line2D.Double(6, -75, 8 - 14 * stride, 0));
    drawLimb(figure, shirt, 36, new Line2D.Double(4 * reach, -122, 0, -84));
    for (int side = -1; side <= 1; side += 2) {
      double handY = -80 - 26 * Math.abs(reach);
      Line2D arm = new Line2D.Double(17 * side, -128, 22 * side + 24 * reach, handY);
      drawLimb(figure, shirt.darker(), 11, arm);
    }
    figure.setColor(new Color(0xc69c7b));
    figure.fill(new Ellipse2D.Double(5 * reach - 12, -169, 24, 28));
  }

  private static void drawLimb(Graphics2D figure, Color color, float width, Line2D line) {
    figure.setColor(color);
    figure.setStroke(new BasicStroke(width, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
    figure.draw(line);
  }
}
