package org.guardmesh.gateway.camera;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.FixedCameraApi;
import org.guardmesh.node.input.YamlMapping;

/**
 * The {@code cameras} block; see docs/operating/rtsp.md.
 *
 * @param maxSizePx the longer side of the picture that enters the mesh
 * @param baseKbps the bit rate of the base layer
 */
public record CameraSettings(
    List<Camera> cameras, int maxSizePx, int baseKbps, int maxActiveCount) {
  private static final Pattern URL =
      Pattern.compile("(?i)rtsps?://[^/\\s\\p{Cntrl}][^\\s\\p{Cntrl}]{0,1000}");

  /** {@code url} can have a password, so it must reach no message. */
  record Camera(int number, String name, String url) {
    @Override
    public String toString() {
      return "camera " + number + " (" + name + ")";
    }
  }

  public static CameraSettings read(YamlMapping block) {
    Set<Integer> numbers = new HashSet<>();
    List<Camera> cameras = block.getMappings("list", item -> readCamera(item, numbers));
    if (cameras.isEmpty()) {
      throw block.createError("list", "expected at least one camera, with number, name and url");
    }
    return new CameraSettings(
        cameras,
        block.getInt("max_size", 160, 1280, 640),
        block.getInt("kbps", 50, 600, 300),
        block.getInt("max_active", 1, 64, 8));
  }

  private static Camera readCamera(YamlMapping item, Set<Integer> numbers) {
    int number = item.getInt("number", 1, FeedId.MAX_CAMERA_NUMBER);
    if (!numbers.add(number)) {
      throw item.createError("number", "another camera has the number " + number);
    }
    String name = item.getString("name").strip();
    if (name.isEmpty()
        || name.getBytes(StandardCharsets.UTF_8).length > FixedCameraApi.MAX_NAME_BYTES) {
      throw item.createError("name", "expected 1 to " + FixedCameraApi.MAX_NAME_BYTES + " bytes");
    }
    String url = item.getString("url").strip();
    if (!URL.matcher(url).matches()) {
      throw item.createError(
          "url", "expected rtsp://[USER:PASSWORD@]HOST[:PORT]/PATH or rtsps://..., without spaces");
    }
    int schemeEnd = url.indexOf(':');
    return new Camera(
        number,
        name,
        url.substring(0, schemeEnd).toLowerCase(Locale.ROOT) + url.substring(schemeEnd));
  }
}
