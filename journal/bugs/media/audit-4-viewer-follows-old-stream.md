# A viewer follows a restarted camera's old stream

- **Found by:** `FanOutTest`, when [another fix](audit-3-unreachable-without-probe.md) shifted its history. The bug was as frequent without that fix.
- **Symptom:** After a camera's restart, a viewer three hops away got `waiting_for_keyframe` and no video for about 5 s.
- **Cause:** The viewer missed the announcement of the new stream. The source answered its probes without naming that stream, so it waited for the periodic announcement.
- **Fix:** The answer to a probe of a live feed includes the announcement.
- **Result** (simulated): 2 of 300 seeds freeze for over 2 s, against 25.
- **Cost:** Those answers are longer by one announcement.
- **Test:** `FanOutTest.viewerThatMissesTheAnnouncementAfterARestartLearnsItFromAProbe`.
