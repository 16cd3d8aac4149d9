# `RefusedFeedTest` failed on a busy machine

- **Found by:** A CI run at a high load average.
- **Symptom:** Both feeds fitted under the jam of 85%, so none was displaced.
- **Cause:** The page's encoder targets 5,000 bytes for each frame. A starved browser encodes fewer frames, and so sends less than the 300 kbps that the test assumes. A delay of 100 ms in each `encode` gave the same failure.
- **Fix:** The test pads both base layers to 300 kbps. It passes with and without that delay. The jam, the assertions and the timeout are unchanged.
- **Other attempts:** A rising jam was not built, because it would also pass if displacement began too late.
- **Test:** `RefusedFeedTest`.
- **Limit:** The test needs CPU time. Beside seven busy loops on four cores, the camera's frames expire at its own node, the feed is never refused, and 2 of 3 runs had no still in 30 s. Without them, 10 of 10 had one within 8 s.
