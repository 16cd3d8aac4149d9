# One feed collapses in a crowded room

Found by simulating `regressions/muster-room` (400 guards; model-run). On seeds 1 to 3, video is live for 0.08 to 0.24 of the time, and 0.77 to 0.93 of the speech arrives.

1. The random delays that elect one answer or one forwarder do not grow with the crowd. The answers collide, so none silences the others: 6.1 s of base video was sent in one second.
2. The floods of 20 alerts read as a collapse. `MediaPreemption.onCrowdBurst` then suspends media for about 3 s, although every alert arrives within 0.4 s.

| Variant, seed 1 | Live share | Voice share | Time on air (s) |
|---|---|---|---|
| None | 0.18 | 0.77 | 37.5 |
| No suspension for a crowd's burst | 0.04 | 0.87 | 27.9 |
| Delays grow with the contenders, and only a sample of the holders answers | 0.76 | 0.94 | 5.8 |
| Both | 1.00 | 1.00 | 6.1 |

Open. The suspension protects the alerts' deadline, so removing it needs a chaos campaign, which was not run.
`LossOrderKnownIssuesTest` shows the collapse with `crowded-room` (150 guards; 1 of 6 seeds).
