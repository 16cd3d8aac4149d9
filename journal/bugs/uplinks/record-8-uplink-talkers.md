# Routine talkers silence an emergency on a choked cell

Found by the independent test of a recorded load (model-run), on node processes. In `uplink-talkers`, six talkers share 260 kbps; command heard nobody, and nobody was refused.

**Cause.** Only the radio metered voice. Each talker also sent every chunk twice until the queue was 120 ms long, so two talkers filled the cell.

**Fix.** The receiving end sees every talker's one-way delay, and refuses the last ones (`UplinkIngress`). Second copies stop as soon as the round trip rises.

| Attempt (simulated) | Emergency's share |
|---|---|
| None | 0.20 |
| Each uplink refuses its own last talker, but sees no other | 0.24 |
| The relay refuses one talker every 400 ms | 0.86 |
| ... or all later ones from 150 ms on | 0.96 |
| ... and no copies into a queue | 0.985 |

The first version also refused talkers for jitter, so the threshold grows with the idle round trip.
Routine talkers hold the floor for about a quarter of the time there. Each retry can cost a word. `LossOrderTest` shows it.
