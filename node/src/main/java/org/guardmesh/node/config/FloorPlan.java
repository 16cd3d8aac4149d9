package org.guardmesh.node.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.core.platform.Position;
import org.guardmesh.node.input.NumberLists;
import org.jspecify.annotations.Nullable;

/**
 * The image behind the wall's map, with the venue coordinates of two corners. It is read on
 * request, so that a missing picture never stops a node.
 */
public record FloorPlan(Path imageFile, Position bottomLeft, Position topRight) {
  private static final int MAX_IMAGE_BYTES = 2 << 20;
  private static final String IMAGE_KEY = "floor_plan";
  private static final String BOUNDS_KEY = "floor_plan_bounds";

  static @Nullable FloorPlan read(ConfigFile file) {
    if (!file.has(IMAGE_KEY) && !file.has(BOUNDS_KEY)) {
      return null;
    }
    Path imageFile = file.getPath(IMAGE_KEY, file.getString(IMAGE_KEY));
    double[] bounds = NumberLists.parse(file.getString(BOUNDS_KEY));
    if (bounds.length != 4 || bounds[0] >= bounds[2] || bounds[1] >= bounds[3]) {
      throw file.createValueError(
          BOUNDS_KEY,
          "the image's left, bottom, right and top edge in metres, separated by spaces, such as -160 -120 160 120");
    }
    return new FloorPlan(
        imageFile, new Position(bounds[0], bounds[1]), new Position(bounds[2], bounds[3]));
  }

  public byte[] readImage() throws IOException {
    if (!Files.isRegularFile(imageFile)) {
      throw new IOException(imageFile + " is not a file");
    }
    try (InputStream input = Files.newInputStream(imageFile)) {
      byte[] image = input.readNBytes(MAX_IMAGE_BYTES + 1);
      if (image.length > MAX_IMAGE_BYTES) {
        throw new IOException(imageFile + " exceeds the limit of " + MAX_IMAGE_BYTES + " bytes");
      }
      return image;
    }
  }
}
