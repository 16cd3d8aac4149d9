# A bridge on a congested path holds back other guards' emergencies

- **Found by:** The independent check of the alert deadline fixes (model-run), in the reproduction on node processes `congested-bridge`.
- **Symptom:** Three guards are an island with 20% radio loss, and one has a cell with a round trip of 1.5 s. Of 28 emergencies of another guard, 6 reached command after 2.8 to 3.1 s. Before the [changes to bridges](row-1-alert-deadline.md), all of 14 took 0.8 s.
- **Cause:** On a path with a queue, `UplinkPusher` marked another guard's record as sent and waited for a later summary, in case another bridge pushed it. That included an urgent record whose flood the bridge missed.
- **Fix:** Push an urgent record at once.
- **Test:** `CongestedBridgeTest`.
