# A screen that started interrupted the LAN's repeats

- **Found by:** The independent test of the LAN repeater and relay fixes on node processes (model-run), case `restarted-repeater`.
- **Symptom:** On a LAN with a missing link, a screen lost speech and video for 3 to 4 s when a lower screen started.
- **Cause:** The [repeater](lan-3-relay-screen-pair.md) deferred to the lower screen at once, but that repeats a sender only after 4 s.
- **Fix:** A member that appeared after the sender counts as a candidate only after 5 s.
- **Cost:** Two members repeat for about 1 s.
- **Test:** `SplitCommandMediaTest.shouldRepeatOnTheLanWhileALowerRepeaterStarts`.
