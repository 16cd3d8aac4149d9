# One feed collapsed in a crowded room

Found by simulating `regressions/muster-room` (400 guards; model-run). On seeds 1 to 3, video was live for 0.08 to 0.24 of the time, and 0.77 to 0.93 of the speech arrived. There were two causes.

1. The random delays that elect one answer or one forwarder did not grow with the crowd. The answers collided, so none silenced the others: 6.1 s of base video was sent in one second.
2. About 270 of the 400 were backbone members, 15 s after the start. Each flood was forwarded 270 times, and had up to 490 backups. Twenty alerts therefore did collapse the channel,
   and `MediaPreemption.onCrowdBurst` suspended media for about 3 s. The members resign slowly, probably because the room overfills the neighbor table and a link report comes only every 8 s; that was not traced.

| Variant, seed 1 | Live share | Voice share | Time on air (s) |
|---|---|---|---|
| None | 0.18 | 0.77 | 37.5 |
| No suspension for a crowd's burst | 0.04 | 0.87 | 27.9 |
| Above 100 contenders, delays grow, and only a sample of the holders answers | 0.76 | 0.94 | 5.8 |
| Both of these | 1.00 | 1.00 | 6.1 |
| **The delays, and among over 48 members only a sample forwards a flood** | 1.00 | 1.00 | 5.4 |

- **Wrong guess:** that the suspension was a false alarm. Removing it also passed, but it protects the alerts' deadline, and the collapse was real. It is unchanged.
- **Result:** Seeds 1 to 17 meet every limit, as do 20 of `crowded-room`. Seed 1's forwards fell from 8,680 to 1,015, and its backups from 4,816 to 156. No bisection was run.
- **Cost:** In such a crowd, a device that misses about 12 copies relies on alert repair instead of a backup.
- **Test:** `CrowdedRoomTest`.
