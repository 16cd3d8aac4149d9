# A 1.2 Mbps base layer never passed an idle uplink

- **Found by:** The independent test of real-world setups (model-run), case `single_layer_uplink`.
- **Symptom:** 16 of 600 frames, with `no_airtime`.
- **Cause:** The rate starts at 400 kbps and rises only with traffic, which the first refusal stopped.
- **Fix:** Without a mesh path and without a queue, the rate doubles towards the offered rate, behind a burst of 1 s.
- **Cost:** Such a guard can send 50 kB before the first feedback.
- **Test:** `MediaRecoveryTest.shouldCarryAFastSingleLayerFeedOverAnIdleUplink`.
