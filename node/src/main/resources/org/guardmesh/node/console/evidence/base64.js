/** @param {string} text */
export function decodeBase64(text) {
  return new Blob([decodeBase64Bytes(text)]);
}

/** @param {string} text */
export function decodeBase64Bytes(text) {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

/** @param {Blob} blob */
export async function encodeBase64(blob) {
  const bytes = new Uint8Array(await blob.arrayBuffer());
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}
