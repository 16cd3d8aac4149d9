# clients-14: frame numbers go backward within one watch

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** Frame 150 was followed by frame 0 after the camera's node restarted.

**Cause.** A restarted camera of any kind numbers from 0.

**Fix.** `FrameNumbering` adds an offset for the rest of an API client's watch.

**Tried first.** Numbering RTP frames from the wall clock was considered and not built: it covers neither pages nor devices without a real-time clock.

**Cost.** After a camera's restart, a viewer's numbers differ from the publisher's until the next `watch`.

**Test.** `RepeatedWatchTest.keepsFrameNumbersIncreasingWhenTheCameraRestarts`.
