# The wall could not start H.264 with intra refresh

- **Found by** the independent test with ffmpeg as a camera (`wall_intra_refresh`).
- **Symptom.** A late wall drew no picture in 20 s.
- **Cause.** Chromium does not start at a recovery point whose `recovery_frame_cnt` is above 0.
- **Fix.** The decoder worker adds a recovery point message with a count of 0 to such a keyframe. Tested only with software decoding.
- **Test.** `IntraRefreshPageTest`.
