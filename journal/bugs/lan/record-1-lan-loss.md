# Slight LAN loss froze video on screens

- **Found by:** The independent check of a recorded load (model-run), case `lan-loss`.
- **Symptom:** 3% loss left half of the base frames.
- **Cause:** A pushed chunk was shared once, and screens are in no tree.
- **Fix:** `LanRepairer` requests the base and voice chunks that the sharer's advert lists.
- **Cost:** Requests on the LAN after a loss. Enhancement is not repaired.
- **Test:** `MediaRecoveryTest.shouldRepairMediaThatTheLanLoses`.
