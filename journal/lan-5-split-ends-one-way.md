# Open: a screen loses media when a split ends and both relays work one way

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** The screens regain their LAN while one relay only sends on it and the other only receives. The screen without a radio lost a guard's speech for at least 7 s, and video for 9 to 12 s.
- **Cause:** Not traced. It also shows with the fix for the [routing loop](lan-4-one-way-lan-loop.md), when both screens have a right next hop.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `SplitCommandMediaTest.shouldServeBothScreensWhenASplitEndsWithOneWayRelays`, expected to fail.
