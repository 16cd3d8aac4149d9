# An emergency's video silenced its speech on a slow phone link

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `camera-displaces-speech`.
- **Symptom.** At 800 kbps from the phone, command got 0 of 500 voice frames and no picture, while the page said "LIVE" and "Speak now".
- **Cause.** The page limited only `bufferedAmount`, to 128 KiB for all media, which is over a second at that rate and omits the kernel's buffer. clients-6 had fixed only the other direction.
- **Fix.** `FrameWindow` sends `get_clock` behind each frame, and the camera skips pictures while two are unanswered, or one after a slow round trip. In one run each, all speech arrived, with 17 pictures a second at 800 kbps, 5 at 300 kbps, and 30 at 100 Mbps. Skipping before the encoder keeps every reference, which dropping encoded layers would not. Cost: 30 small requests a second, and skipped pictures are not in the footage. It applies only to phones: on loopback, frames queue only while the node stalls, and are still stored.
- **Test.** `frame-window.test.js`, on a modelled link. Only the reproduction covers its use by the camera, which needs a phone's address.
