# A guard who had just left a crowd caught up slowly (partly open)

- **Found by:** The control of the test for [seed 5406](repair-2-one-way-neighbors.md) (model-run). Figures are in virtual time.
- **Symptom:** A guard lost 50 neighbors at once, and 2 s later got one link with 30% loss. It had 103 of 1,500 alerts after 5 s. After 30 s without the crowd it gets all of them. A backlog of 300 takes at most 2 s.
- **Cause:** `SilenceDetector` takes the silence for a jam, so the guard broadcasts its fetches and paces them for a crowd.
- **Fix:** The detector is reset while the driver reports a quiet channel.
- **Cost:** None was measured.
- **Still open:** Without a busy time, a jam and a departure look the same, and [without the detector](../../design/alert-near-misses.md#silent-neighbors-and-open-receipt-requests) twice as many jammed runs were late.
- **Tests:** `PoorLinkCatchUpTest`, with an expected failure for a driver without a busy time.
