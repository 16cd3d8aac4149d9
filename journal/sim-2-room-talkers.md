# A talker is neither heard nor refused (sim-2, row 7)

Found by the review of recorded results (model-run). Figures are simulated. In `regressions/room-talkers` the worst talker delivers 0 to 0.24 on seeds 1 to 4, and the emergency talker 0.93 on one of them.
`emergency-call`, which first showed row 7, met its limits on seeds 1 to 4.

Open, not traced, and no fix was tried. The likely cause is that listeners report late voice, but not lost voice. `LossOrderKnownIssuesTest` shows both.
