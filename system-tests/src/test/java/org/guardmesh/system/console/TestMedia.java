package org.guardmesh.system.console;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.lab.clip.DemoClip;
import org.guardmesh.system.testing.Programs;

/**
 * The files behind the browser's camera and microphone. Both loop.
 *
 * @param speechSamples the microphone's audio at {@link Waveforms#SAMPLE_RATE_HZ}
 */
record TestMedia(Path camera, Path microphone, double[] speechSamples) {
  static final int FRAME_COUNT = 180;

  private static final int BARCODE_BITS = 8;
  private static final String SPEECH_TEXT =
      "Control, this is gate four. A man has collapsed by the east stairs, please send medics.";

  /** Creates speech, and a video of the demo clip with each frame's index as a barcode. */
  static TestMedia create(Path directory) throws IOException, InterruptedException {
    String barcode =
        IntStream.range(0, BARCODE_BITS)
            .mapToObj(
                bit ->
                    ",drawbox=%d:0:160:72:white:fill:enable='mod(floor(n/%d),2)'"
                        .formatted(160 * bit, 1 << bit))
            .collect(Collectors.joining("", "drawbox=0:0:1280:72:black:fill", ""));
    return create(directory, barcode);
  }

  /** Creates speech, and a video of the demo clip through the ffmpeg filter {@code videoFilter}. */
  static TestMedia create(Path directory, String videoFilter)
      throws IOException, InterruptedException {
    Path clip = directory.resolve("clip.ivf");
    try (InputStream input = DemoClip.class.getResourceAsStream("video.ivf")) {
      Files.copy(input, clip);
    }
    Path camera = directory.resolve("camera.mjpeg");
    Programs.runProgram(
        "ffmpeg", "-i", clip.toString(), "-vf", videoFilter, "-q:v", "4", camera.toString());

    Path microphone = directory.resolve("microphone.wav");
    Programs.runProgram("espeak-ng", "-w", microphone.toString(), SPEECH_TEXT);
    Path rawSpeech = directory.resolve("speech.raw");
    String rate = String.valueOf(Waveforms.SAMPLE_RATE_HZ);
    Programs.runProgram(
        "ffmpeg", "-i", microphone.toString(), "-ar", rate, "-f", "f32le", rawSpeech.toString());
    FloatBuffer samples =
        ByteBuffer.wrap(Files.readAllBytes(rawSpeech))
            .order(ByteOrder.LITTLE_ENDIAN)
            .asFloatBuffer();
    return new TestMedia(
        camera,
        microphone,
        IntStream.range(0, samples.limit()).mapToDouble(samples::get).toArray());
  }

  /** Returns the Chromium arguments that make these files its devices. */
  List<String> getBrowserArguments() {
    return List.of(
        "--use-fake-device-for-media-stream",
        "--use-fake-ui-for-media-stream",
        "--use-file-for-fake-video-capture=" + camera,
        "--use-file-for-fake-audio-capture=" + microphone);
  }
}
