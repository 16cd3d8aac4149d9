const NAL_TYPE_MASK = 0x1f;
const NAL_TYPE_SPS = 7;

/**
 * Returns the WebCodecs codec string for a feed's label. An RTP source is labelled `h264`, and its
 * profile and level are the three bytes that start the keyframe's sequence parameter set.
 * @param {string} label
 * @param {Uint8Array} keyframe
 */
export function getCodecString(label, keyframe) {
  if (label !== "h264") return label;
  const headerIndex = findNalHeader(keyframe, NAL_TYPE_SPS);
  const fields = [...keyframe.subarray(headerIndex + 1, headerIndex + 4)];
  return `avc1.${fields.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/**
 * Returns the index of the header of the first H.264 unit of `nalType`, or -1.
 * @param {Uint8Array} picture in Annex B form
 * @param {number} nalType
 */
export function findNalHeader(picture, nalType) {
  return picture.findIndex(
    (byte, index) =>
      (byte & NAL_TYPE_MASK) === nalType &&
      picture[index - 1] === 1 &&
      picture[index - 2] === 0 &&
      picture[index - 3] === 0,
  );
}
