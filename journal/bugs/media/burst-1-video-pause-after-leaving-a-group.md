# A camera that leaves a group pauses its video on an idle channel

- **Found by:** The independent check of the alert deadline fixes (model-run), in the reproduction on node processes `leave-group`.
- **Symptom:** A guard streams to a screen, and leaves the range of 10 other guards. The link to the screen never changes, yet the screen gets 21 or 22 of about 45 base frames in the next 6 s, with a freeze of 2 s and the reason `no_airtime` (3 of 3). Before the [pause in an unmeasured jam](../alerts/row-1-alert-deadline.md), it got every frame.
- **Cause:** Without a busy time from the driver, `SilenceDetector.isSevereOnset` takes the silence of three quarters of the recent neighbors for a jam. A guard who enters a tunnel hears the same.
- **Fix:** That pause is deleted. Its measured gain, on one scenario, was within the noise.
- **Test:** `MediaPreemptionTest.cameraThatLeavesAGroupOnAnIdleChannelKeepsItsVideo`.
