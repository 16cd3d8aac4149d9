package org.guardmesh.gateway.camera;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.guardmesh.gateway.ffmpeg.FfmpegProcess;
import org.guardmesh.node.codec.Ivf;

/**
 * Pulls a camera with ffmpeg, and encodes it for the mesh: VP8 with two temporal layers that
 * alternate, and a keyframe each second, which is always young enough to start a viewer.
 */
final class CameraDecoder {
  static final String CODEC = "vp8";
  static final int FRAME_RATE = 20;

  private static final String INPUT_ARGUMENTS =
      "-protocol_whitelist pipe,rtsp,rtsps,tcp,tls,rtp -analyzeduration 1 -probesize 32"
          + " -fpsprobesize 0 -threads 1 -f concat -safe 0 -auto_convert 0 -i pipe:0 -map 0:v:0 ";

  /** The URL goes in on a pipe, because every user of the computer can read a command line. */
  private static final String INPUT_SCRIPT =
      """
      ffconcat version 1.0
      file '%s'
      option rtsp_transport tcp
      option allowed_media_types video
      option timeout 5000000
      option analyzeduration 1
      option probesize 32
      option fpsprobesize 0
      """;

  private CameraDecoder() {}

  /** The first filter limits a step of the camera's clock, which the second would fill. */
  static String formatOutputArguments(CameraSettings settings) {
    return String.format(
        Locale.ROOT,
        "-vf setpts='if(N,PREV_OUTPTS+clip(PTS-PREV_INPTS,0,1/TB),0)',fps=%1$d"
            + ",scale='min(%2$d,iw)':'min(%2$d,ih)':force_original_aspect_ratio=decrease"
            + ":force_divisible_by=2 -pix_fmt yuv420p -fps_mode passthrough -c:v libvpx -threads 1"
            + " -deadline realtime -cpu-used -8 -lag-in-frames 0 -auto-alt-ref 0"
            + " -error-resilient default -g %1$d -keyint_min %1$d -max-intra-rate 500"
            + " -b:v %4$dk -minrate %4$dk -maxrate %4$dk -bufsize %4$dk"
            + " -ts-parameters ts_number_layers=2:ts_target_bitrate=%3$d,%4$d:ts_rate_decimator=2,1"
            + ":ts_periodicity=2:ts_layer_id=0,1:ts_layering_mode=2 -flush_packets 1 -f ivf pipe:1",
        FRAME_RATE,
        settings.maxSizePx(),
        settings.baseKbps(),
        settings.baseKbps() * 3 / 2);
  }

  /** The handlers run on {@code executor}. A timestamp counts frames. */
  static FfmpegProcess start(
      CameraSettings settings,
      CameraSettings.Camera camera,
      Executor executor,
      Consumer<Ivf.Frame> frameHandler,
      Consumer<String> errorHandler)
      throws IOException {
    FfmpegProcess ffmpeg = new FfmpegProcess(INPUT_ARGUMENTS + formatOutputArguments(settings));
    String script = INPUT_SCRIPT.formatted(camera.url().replace("'", "'\\''"));
    ffmpeg.startWriter(input -> input.write(script.getBytes(StandardCharsets.UTF_8)));
    ffmpeg.startReader(
        output -> {
          output.readFully(new byte[Ivf.FILE_HEADER_BYTES]);
          while (true) {
            Ivf.Frame frame = Ivf.readFrame(output);
            ffmpeg.runUnlessStopped(executor, () -> frameHandler.accept(frame));
          }
        },
        cause -> ffmpeg.runUnlessStopped(executor, () -> errorHandler.accept(cause)));
    return ffmpeg;
  }
}
