# A screen lost media when a split ended and both relays worked one way

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** The screen without a radio lost a guard's speech for the rest of the talk spurt, and video for 9 to 12 s.
- **Cause:** The relay that only sent was verified at one screen, but could not verify itself to the other. The first screen took its floods for the LAN's copy, so the second never learned that the source was cut off.
- **Fix:** The [LAN's repeater](lan-3-relay-screen-pair.md) also serves a sender that it receives one way.
- **Other attempts:** Repeating only for members known for 4 s left 3 s without video.
- **Cost:** None beyond the repeater's. Speech can pause for 3 s while the relays notice the fault.
- **Test:** `SplitCommandMediaTest.shouldServeBothScreensWhenASplitEndsWithOneWayRelays`.
