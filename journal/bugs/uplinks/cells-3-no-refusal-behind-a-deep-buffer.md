# No talker is refused or heard behind a deep buffer (cells-3)

- **Found by:** An independent test of [the fix for a handover's refusals](media-3-handover-refuses-talker.md) (model-run), on node processes behind a proxy.
- **Symptom:** Three guards without a mesh path talk, and their shared uplink falls to 135 or 150 kbps with a buffer of 3 s. After the first refusals all three get the floor again and keep it. The buffer stays full, and about 1% of the speech arrives. This showed in 4 of 6 runs, and in 1 of 6 before that fix. The later talkers were refused with a buffer of 1 s, and with six talkers on 260 kbps (one run each).
- **Cause:** `NeighborClock` limits the access delay to 1 s. `UplinkIngress` takes the rest of a longer queue for the idle round trip, and refuses nobody on a path of 250 ms or more. From the code, two more rules contribute: `UplinkDelay` accepts a draining queue as the path's delay, and a queue counts as draining for as long as it stays below its peak.
- **Fix:** Give `UplinkDelay` the delay without that limit, accept no level that has fallen by over 30 ms, and let the peak decay by 250 ms a second. A trial build kept refusing in 4 of 4 runs, and 0.55 to 0.78 of the first talker's speech arrived.
- **Failed:** The change to the level alone still showed the bug in 2 of 7 runs.
- **Test:** `NarrowCellTest.refusesTalkersBehindADeepBuffer`.
