# A talker is neither heard nor refused (sim-2, row 7)

Found by the review of recorded results (model-run). Figures are simulated. In `regressions/room-talkers`, 32 talkers on a 6 Mbps radio, the worst talker delivered 0.09 on average, and under 0.8 on 12 of 12 seeds.

**Causes.** Thirty talkers were admitted where about 17 fit.

1. Airtime is counted at the nominal rate, so three quarters of the talkers' own airtime looked like foreign traffic: the utilization read 0.32 on a channel that was 70% busy.
2. A new talker shows in the averages only after 0.5 s.
3. Refused buttons polled every 200 ms, so 22 were granted within 0.4 s of one dip.

**Fix.** From five talkers on, admission projects the busy time that has appeared since there was one, with the new talkers at their full rate. Refused buttons wait for a random time.
Both apply only where the busy time is 1.6 times the utilization. At the nominal rate they let a newer talker pass older ones, which `VoiceAdmissionTest` caught.

**Failed.** The first guess was that listeners report late voice but not lost voice. Stopping talkers on lost voice raised the worst talker only to 0.36, because the collapse had already happened.

**Cost.** Buttons hold the floor for 0.57 of the time there instead of 0.69, and a refused one waits up to 200 ms for each other talker.

**Open.** The worst talker is at 0.94 on average, but under 0.8 on 1 of 20 seeds, and the emergency is at 0.93 to 0.94 on 2 of 20 (row 7). `LossOrderTest` shows the fix, and `LossOrderKnownIssuesTest` the rest.
