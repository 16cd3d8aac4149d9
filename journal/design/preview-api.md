# Previews between the node and its clients

## Problem

A viewer whose video was refused saw a blank tile. The node cannot make a still, because it never decodes a frame, and a keyframe of 13 kB is too large to be one.

## Decisions

- **The camera's client makes the still, on request.** A client that never answers loses only the stills. The RTP gateway is such a client.
- **WebSocket clients opt in, on `publish` and on `watch`.** The API of 0.4.0 did not tell clients to ignore unknown messages, and its own page read every binary message
  that was not video as voice.
- **A preview uses the video's key.** A key of its own would need its own grants, on a channel that is already full whenever previews flow. Its number is
  complemented in the authenticated metadata, so that a forwarder cannot pass a preview off as the frame with the same number.
- **The page scales a WebP image to the size.** The quality is fixed, and each image's size sets the next one's resolution. On the demo clip four stills in a row had
  2,426, 2,428, 2,368 and 2,372 bytes, the last 221 pixels wide.
- **The still has its own canvas.** Both canvases share one class for the deadline, so there is one age check.
