# Alerts were duplicated after disk faults (partly open)

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** A retried `request_id` made a second alert after a full or lost disk, and a cursor repeated alerts after a full disk or a
flipped bit in both copies.

**Cause:** Request IDs and indexes lived only in the lost frames.

**Fix:** The reserve keeps both on a full disk. The checksum corrects one flipped bit, and the scan alternates between the copies as often
as needed.

Two parts stay open. A retry on an isolated, empty disk gets a second ID: hiding that record would leave its sender with an ID that no
acknowledgement refers to, so IDs would have to derive from `request_id`. Wider corruption of both copies, or an exhausted reserve, repeats
entries: a cursor would have to list every chain, about 30 kB at 2,400 devices. Neither was built.

**Cost:** A damaged frame takes up to 12,000 checksums.

**Tests:** `RecoveryTest.keepsTheCursorWhicheverBitIsFlippedInBothCopies`, `RandomDiskFaultTest`; expected failures:
`CatchUpTest.makesOneAlertOfARequestThatIsRepeatedAfterALostDisk`,
`RecoveryTest.repeatsNothingAfterSeveralBitsOfAFrameAreCorruptInBothCopies`.
