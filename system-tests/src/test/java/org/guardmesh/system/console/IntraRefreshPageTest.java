package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;
import org.junit.jupiter.api.Test;

/** H.264 with intra refresh, whose only IDR picture precedes the viewer. */
class IntraRefreshPageTest extends VenueTestBase {
  private static final int CYCLE_LENGTH = 10;
  private static final int PICTURE_COUNT = 170;

  @Test
  void shouldShowAWholePictureWithoutAnIdrPicture() throws Exception {
    List<List<byte[]>> pictures = encodeRedPictures().subList(CYCLE_LENGTH, PICTURE_COUNT);
    Browser wall = openConsole(CONTROL);
    SocketClient camera = venue.nodes.connect(BEN);
    camera.call("publish", "codec", "h264");
    venue.raiseEmergency(BEN, "fight");
    wall.waitForCount(selectTile(BEN), 1);
    String isRed =
        """
        (context => {
          context.drawImage(document.querySelector('.feed canvas'), 0, 0, 8, 1);
          return context.getImageData(0, 0, 8, 1).data
            .every((value, index) => [0, 3].includes(index % 4) ? value > 200 : value < 60);
        })(new OffscreenCanvas(8, 1).getContext('2d'))""";
    AtomicInteger nextNumber = new AtomicInteger();

    Waits.waitUntil(
        "the whole tile is red",
        () -> {
          int number = nextNumber.getAndIncrement();
          List<byte[]> units = pictures.get(number % pictures.size());
          long reference =
              H264Units.isRandomAccessPoint(units) ? VideoFrame.NO_REFERENCE : number - 1;
          VideoFrame frame =
              new VideoFrame(
                  number, 0, reference, camera.getDeviceTimeUs(), H264Units.joinUnits(units));
          camera.sendBinary(MediaFrames.encodeVideo(0, frame));
          return wall.evaluate(isRed).equals(true);
        });
  }

  /** Returns the NAL units of each picture. */
  private List<List<byte[]>> encodeRedPictures() throws Exception {
    Path file = directory.resolve("clip.h264");
    String options =
        "ffmpeg -f lavfi -i color=red:s=320x180 -frames %d -g %d -threads 1 -tune zerolatency"
            + " -x264-params repeat-headers=1:intra-refresh=1";
    List<String> command =
        new ArrayList<>(List.of(options.formatted(PICTURE_COUNT, CYCLE_LENGTH).split(" ")));
    command.add(file.toString());
    Programs.runProgram(command.toArray(String[]::new));
    List<List<byte[]>> pictures = new ArrayList<>();
    List<byte[]> units = new ArrayList<>();
    for (byte[] unit : H264Units.splitUnits(Files.readAllBytes(file))) {
      units.add(unit);
      if (H264Units.getType(unit) <= H264Units.IDR_SLICE) {
        pictures.add(List.copyOf(units));
        units.clear();
      }
    }
    return pictures;
  }
}
