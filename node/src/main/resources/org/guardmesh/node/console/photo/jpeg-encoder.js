import { encodeBase64 } from "../evidence/base64.js";

/** The node's limit. */
const MAX_PHOTO_BYTES = 48_000;
/** Above any phone's photo. Decoding a larger file could exhaust the page's memory. */
const MAX_FILE_MB = 50;
const MAX_EDGE_PX = 1024;
const JPEG_QUALITY = 0.6;
const SHRINK_FACTOR = 0.85;

/**
 * Returns an upright JPEG without metadata in base64, scaled down until the node accepts it.
 * @param {File | HTMLCanvasElement} source
 */
export async function encodePhoto(source) {
  const bitmap = await decodeImage(source);
  const { width, height } = bitmap;
  for (let scale = Math.min(1, MAX_EDGE_PX / Math.max(width, height)); ; scale *= SHRINK_FACTOR) {
    const canvas = new OffscreenCanvas(Math.ceil(width * scale), Math.ceil(height * scale));
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    // JPEG has no transparency, which would otherwise turn black.
    context.fillStyle = "white";
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.imageSmoothingQuality = "high";
    context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
    if (jpeg.size <= MAX_PHOTO_BYTES) {
      bitmap.close();
      return encodeBase64(jpeg);
    }
  }
}

/** @param {File | HTMLCanvasElement} source */
async function decodeImage(source) {
  if (!(source instanceof File)) return createImageBitmap(source);
  if (source.size > MAX_FILE_MB * 1e6) {
    const sizeMb = Math.ceil(source.size / 1e6);
    throw new Error(`${source.name} has ${sizeMb} MB; the limit is ${MAX_FILE_MB} MB`);
  }
  return createImageBitmap(source).catch((cause) => {
    throw new Error(`${source.name} is damaged, or is not a JPEG, PNG or WebP image`, { cause });
  });
}
