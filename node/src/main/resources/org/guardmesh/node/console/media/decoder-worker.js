// Decodes one feed and scales its pictures, which would stall the page's thread on a full wall.
import { getMonotonicTimeMs } from "../api/clock.js";
import { NO_REFERENCE } from "../api/frames.js";
import { findNalHeader, getCodecString } from "./codec-string.js";
import { PictureBudget } from "./picture-budget.js";
/** @import {VideoFields} from "../api/types.d.ts" */

/**
 * @typedef {object} DecodeRequest
 * @property {VideoFields} frame
 * @property {string} codec
 * @property {number} width
 * @property {number} height
 * @property {number} coreShare the most of one core that scaling this feed's pictures may take
 */
/** @typedef {{number: number, bitmap?: ImageBitmap} | null} DecodeResult null after an error */

const NAL_TYPE_NON_IDR_SLICE = 1;
/** An H.264 recovery point message (section D.1.8) with a `recovery_frame_cnt` of 0. */
const IMMEDIATE_RECOVERY_POINT = [0, 0, 1, 6, 6, 1, 0xc4, 0x80];

/** @type {VideoDecoder | undefined} */
let decoder;
let configuredCodec = "";
let bounds = { width: 1, height: 1 };
const budget = new PictureBudget();

/** @param {MessageEvent<DecodeRequest>} event */
self.onmessage = ({ data: { frame, codec, width, height, coreShare } }) => {
  const { number, payload } = frame;
  const isKeyframe = frame.reference === NO_REFERENCE;
  bounds = { width, height };
  budget.coreShare = coreShare;
  try {
    if (isKeyframe) configureDecoder(getCodecString(codec, payload));
    const type = isKeyframe ? "key" : "delta";
    const data =
      isKeyframe && configuredCodec.startsWith("avc") ? markRecoveryPoint(payload) : payload;
    decoder?.decode(new EncodedVideoChunk({ type, timestamp: number, data }));
  } catch {
    postFailure();
  }
};

/**
 * Chromium starts H.264 only at an IDR picture or an immediate recovery point. A keyframe of a camera
 * with intra refresh is neither, so it is marked as the latter. Its picture fills in over one cycle.
 * @param {Uint8Array} keyframe
 */
function markRecoveryPoint(keyframe) {
  const startCodeIndex = findNalHeader(keyframe, NAL_TYPE_NON_IDR_SLICE) - 3;
  if (startCodeIndex < 0) return keyframe;
  return Uint8Array.from([...keyframe].toSpliced(startCodeIndex, 0, ...IMMEDIATE_RECOVERY_POINT));
}

/** @param {string} codec */
function configureDecoder(codec) {
  if (decoder?.state !== "configured") {
    decoder = new VideoDecoder({ output: postPicture, error: postFailure });
  } else if (codec === configuredCodec) {
    return;
  }
  configuredCodec = codec;
  decoder.configure({ codec, optimizeForLatency: true });
}

/** @param {VideoFrame} picture */
async function postPicture(picture) {
  const { displayWidth, displayHeight, timestamp } = picture;
  const scale = Math.min(1, bounds.width / displayWidth, bounds.height / displayHeight);
  const startMs = getMonotonicTimeMs();
  try {
    if (!budget.isDue(startMs)) return self.postMessage({ number: timestamp });
    const bitmap = await createImageBitmap(picture, {
      resizeWidth: Math.ceil(displayWidth * scale),
      resizeHeight: Math.ceil(displayHeight * scale),
    });
    budget.addPicture(startMs, getMonotonicTimeMs());
    self.postMessage({ number: timestamp, bitmap }, { transfer: [bitmap] });
  } finally {
    picture.close();
  }
}

function postFailure() {
  self.postMessage(null);
}
