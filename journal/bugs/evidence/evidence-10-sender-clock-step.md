# A step of the sender's clock misdated an alert

- **Found by:** The independent test of recordings and exports (model-run), case `sender-clock-step`.
- **Symptom:** The alert was 50 s late with no uncertainty, and 285 of 372 frames were absent.
- **Cause:** A later measurement of the clock was taken as exact.
- **Fix:** A delayed alert is exact only between two measurements that agree.
- **Cost:** A delayed alert of a device without an earlier upload has an interval.
- **Test:** `EvidenceDatingTest.alertIsExactOnlyBetweenTwoEqualMeasurements`.
