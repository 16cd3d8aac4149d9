# Alerts were duplicated after disk faults (partly open)

**Found by:** independent reproduction of the known issues (model-run).

**Symptom:** A retried `request_id` made a second alert after a full or lost disk, and a cursor repeated alerts after a full disk or a
flipped bit in both copies.

**Cause:** Request IDs and indexes lived only in the lost frames.

**Fix:** The reserve keeps both on a full disk. The checksum corrects one flipped bit, and the scan alternates between the copies as often
as needed.

Copies that are corrupt in different parts of one frame are joined. Without a usable reserve, a cursor lists the records that its client read
from memory, for up to 64 chains, and reads skip them. A first version let the cursor's durable part go back after a start whose sync failed,
which `RandomWriteFaultTest` found.

Two parts stay open.

- **A retry on an isolated, empty disk gets a second ID.** The sender cannot know the first, which holds a random boot ID. Hiding the second
  record would leave its sender with a saved ID that nobody shows or acknowledges. A boot ID derived from `request_id` would give two different
  signed records one ID, and add a chain and a permanent watermark for each request.
  With the present IDs no fix exists: the retry is indistinguishable from a first request, so it gets a new ID, and neighbors without the first record must show it within 5 s.
  Devices that have the first must then show both, or else one alert has different IDs on different devices.
- **Corruption of the same bytes in both copies repeats the rest of the segment.** The disk has lost which records the cursor covers. A cursor
  that lists every chain takes about 30 kB at 2,400 devices. Putting fetched records back at their old indexes would stop all reads until a
  neighbor supplies them, or else let a cursor pass a record that it never got.
  - **No fix covers all such damage.** A device has the alerts a and b of two senders at the indexes 1 and 2, and its client has read index 1. In a second history they arrived in the
    other order. Overwrite both frames in both copies. The disks, the cursors and the neighbors are now equal, but the node must show only b in one history and only a in the other.
    Any one answer repeats or loses an alert in one of them, and the node prefers the repeat. Further copies only add to the bytes that must be damaged.
    A longer cursor cannot help for every log: n chains of one record give 2^n sets that a client may have read, and a request line has 4,096 bytes. It would not help a stored cursor either.
  - **Attempt for smaller damage, undone.** The checksum search corrected any one byte, and not only one bit. The expected failure's case then passed. But of 2,000,000 random errors of 8 bytes,
    it accepted a wrong frame for 12 at a frame size of 174 bytes, and for 79 at 836 bytes. Such a frame replaces an alert for good, since the node no longer fetches it.
    Verifying the signature would protect the record, but not its index, and two corrupt bytes would still repeat the segment.

**Cost:** A damaged frame takes up to 12,000 checksums.

**Tests:** `RecoveryTest.keepsTheCursorWhicheverBitIsFlippedInBothCopies`, `RecoveryTest.joinsTheIntactPartsOfAFrameThatIsCorruptInBothCopies`,
`DiskFaultTest.repeatsNoEntryThatARestartRemovedFromMemory`, `RandomDiskFaultTest`, `RandomWriteFaultTest`; expected failures:
`CatchUpTest.makesOneAlertOfARequestThatIsRepeatedAfterALostDisk`,
`RecoveryTest.repeatsNothingAfterSeveralBitsOfAFrameAreCorruptInBothCopies`.
