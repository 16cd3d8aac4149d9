// The binary WebSocket messages of docs/reference/api.md.
/** @import {Delivery, MediaFrame, VideoFields, VoiceFields} from "./types.d.ts" */

export const NO_REFERENCE = -1;

const KIND_VIDEO = 1;
const KIND_VOICE = 2;
const KIND_PREVIEW = 3;
const KIND_FIXED_CAMERA_VIDEO = 4;
const HEADER_BYTES = 28;
const REFERENCE_BYTES = 8;

/** @param {VideoFields} frame */
export function encodeVideoFrame(frame) {
  const reference = new Uint8Array(REFERENCE_BYTES);
  new DataView(reference.buffer).setBigInt64(0, BigInt(frame.reference));
  return encodeFrame(KIND_VIDEO, frame.layer, frame, reference);
}

/** @param {VoiceFields} frame */
export function encodeVoiceFrame(frame) {
  const talkgroup = new TextEncoder().encode(frame.talkgroup);
  return encodeFrame(KIND_VOICE, talkgroup.length, frame, talkgroup);
}

/** @param {MediaFrame} preview */
export function encodePreview(preview) {
  return encodeFrame(KIND_PREVIEW, 0, preview, new Uint8Array());
}

/**
 * @param {ArrayBuffer} message
 * @returns {(VideoFields | VoiceFields | MediaFrame) & Delivery} a video frame, voice frame or preview
 */
export function decodeFrame(message) {
  const view = new DataView(message);
  const header = {
    source: view.getUint16(2),
    number: Number(view.getBigInt64(4)),
    captureTimeUs: Number(view.getBigInt64(12)),
    deadlineUs: Number(view.getBigInt64(20)),
  };
  const isFixedCamera = view.getUint8(0) === KIND_FIXED_CAMERA_VIDEO;
  if (view.getUint8(0) === KIND_VIDEO || isFixedCamera) {
    const offset = HEADER_BYTES + REFERENCE_BYTES;
    return {
      ...header,
      source: header.source + (isFixedCamera ? view.getUint8(offset) << 16 : 0),
      layer: view.getUint8(1),
      reference: Number(view.getBigInt64(HEADER_BYTES)),
      payload: new Uint8Array(message, offset + Number(isFixedCamera)),
    };
  }
  if (view.getUint8(0) === KIND_PREVIEW) {
    return { ...header, payload: new Uint8Array(message, HEADER_BYTES) };
  }
  const nameBytes = view.getUint8(1);
  return {
    ...header,
    talkgroup: new TextDecoder().decode(new Uint8Array(message, HEADER_BYTES, nameBytes)),
    payload: new Uint8Array(message, HEADER_BYTES + nameBytes),
  };
}

/**
 * @param {number} kind
 * @param {number} secondByte the layer, or the length of the talkgroup name
 * @param {MediaFrame} frame
 * @param {Uint8Array} prefix the bytes between the header and the payload
 */
function encodeFrame(kind, secondByte, frame, prefix) {
  const message = new Uint8Array(HEADER_BYTES + prefix.length + frame.payload.length);
  const view = new DataView(message.buffer);
  view.setUint8(0, kind);
  view.setUint8(1, secondByte);
  view.setBigInt64(4, BigInt(frame.number));
  view.setBigInt64(12, BigInt(Math.floor(frame.captureTimeUs)));
  message.set(prefix, HEADER_BYTES);
  message.set(frame.payload, HEADER_BYTES + prefix.length);
  return message;
}
