/** The size that the mesh budgets for. The node accepts half as much again. */
const TARGET_BYTES = 2400;
const MAX_BYTES = 2600;
const IMAGE_OPTIONS = { type: "image/webp", quality: 0.3 };
const MAX_SIDE_PIXELS = 480;
const MIN_SIDE_PIXELS = 32;
const MAX_ATTEMPT_COUNT = 4;

/** Makes stills of about `TARGET_BYTES`, at the resolution that the scene allows. */
export class PreviewEncoder {
  #longSidePixels = 256;

  /**
   * Returns a WebP image, or undefined if no attempt was small enough. It copies `picture` before
   * it first yields, so the caller may close that at once.
   * @param {VideoFrame} picture
   */
  async encodePicture(picture) {
    const original = scalePicture(
      picture,
      picture.displayWidth,
      picture.displayHeight,
      MAX_SIDE_PIXELS,
    );
    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      const scaled = scalePicture(original, original.width, original.height, this.#longSidePixels);
      const image = await scaled.convertToBlob(IMAGE_OPTIONS);
      // The size grows with the side's length at a power of between 1 and 2.
      const sidePixels = this.#longSidePixels * (TARGET_BYTES / image.size) ** 0.75;
      this.#longSidePixels = Math.min(MAX_SIDE_PIXELS, Math.max(MIN_SIDE_PIXELS, sidePixels));
      if (image.size <= MAX_BYTES) return new Uint8Array(await image.arrayBuffer());
    }
    return undefined;
  }
}

/**
 * @param {CanvasImageSource} source
 * @param {number} width of `source`
 * @param {number} height of `source`
 * @param {number} longSidePixels of the result
 */
function scalePicture(source, width, height, longSidePixels) {
  const scale = longSidePixels / Math.max(width, height);
  const canvas = new OffscreenCanvas(Math.ceil(width * scale), Math.ceil(height * scale));
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    canvas.getContext("2d", { alpha: false })
  );
  context.imageSmoothingQuality = "medium";
  context.drawImage(source, 0, 0, canvas.width, canvas.height);
  return canvas;
}
