# The wall preferred an older position (wall-12)

- **Found by** a full CI run, in which `UnreachablePeersTest.shouldNotPreferAnOlderPositionBetweenPolls` failed. The test was right.
- **Symptom.** An emergency's marker moved from the alert's position to one that the guard had reported 0.7 s earlier.
- **Cause.** A roll call report truncated its position's age to whole seconds, so the position could look up to 1 s newer than it was.
- **Fix.** The milliseconds are in unused high bits of the same varint. Stored contacts of earlier releases have 0 there, and read as before.
- **Rejected.** Rounding up would hide a position from just after the alert.
- **Cost.** Up to 8 bytes in a report that has a position.
- **Test.** `PositionAgeTest`.
