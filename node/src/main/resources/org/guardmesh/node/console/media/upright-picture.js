const canvas = new OffscreenCanvas(1, 1);
const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
  canvas.getContext("2d", { alpha: false })
);

/**
 * Returns `picture`, or closes it and returns a copy whose pixels have its rotation and flip. An
 * encoder refuses a change of that metadata, and the bitstream would not carry it to viewers.
 * @param {VideoFrame & {rotation?: number, flip?: boolean}} picture
 */
export function applyOrientation(picture) {
  if (!picture.rotation && !picture.flip) return picture;
  const { displayWidth: width, displayHeight: height, timestamp } = picture;
  Object.assign(canvas, { width, height });
  context.drawImage(picture, 0, 0);
  picture.close();
  return new VideoFrame(canvas, { timestamp });
}
