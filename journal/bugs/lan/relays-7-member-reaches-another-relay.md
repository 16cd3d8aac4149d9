# An island ignored a relay that only a member reached (relays-7)

- **Found by** the independent test of the core on node processes (model-run), cases `split` and `dependent_disjoint`.
- **Symptom.** After a LAN split, an island's emergencies never reached one command post, although a member reached that post's relay. A guard that reached only a relay off the LAN was cut off in the same way.
- **Cause.** A component had one bridge, and its members searched only while that bridge reached no screen at all. If two guards each reached one relay, no single bridge could do.
- **Fix.** A probe reply names the relays that its LAN lacks. The bridge announces those that none of its paths covers, the members probe for them, and those that get a reply elect one additional bridge for each (`AdditionalBridges`). The main election ignores the result. This also fixes [relays-8](relays-8-mesh-bridge-lacks-a-relay.md).
- **Tests.** `UnreachedRelayTest`, and `PartialRelayReachTest.shouldJoinTheRelaysThroughTwoGuardsThatEachReachOne`.

Of 1,000 random simulated venues (6 guards, 2 screens, 2 or 3 relays, a split LAN), 61 lost an alert between connected devices before. Now none misses 5 s.

## Cost

No byte changes while every relay is on the LAN. Otherwise a probe reply has up to 4 more bytes, and an island's beacons about 14, for one missing relay of two.
Simulated, with 480 isolated guards on 300 kbps and one relay stopped:

| Cell | Before | After |
|---|---|---|
| Fast, with speech and video, 3 seeds | 7,300 probes; all speech; live video share 0.21 to 0.29 | 9,400 probes; all speech; 0.17 to 0.21 |
| Choked, 3 seeds | Alert p99 0.9 to 1.7 s | 1.0 to 2.1 s |
| Choked, and the only screen stopped, 9 seeds | Alert p99 1.2 to 4.8 s, mean 2.6 s | 1.4 to 3.9 s, mean 2.9 s; in one seed an alert took 7.1 s to 4 guards, which was not traced |

On a choked cell the search starts after 15 s and is slow, for the reason in [relays-6](relays-6-prober-with-one-relay.md).
In a crowd, a member whose first probe fails repeats it after up to 1 s for each neighbor. Either can exceed an alert's 5 s.

## Attempts

| Attempt | Result |
|---|---|
| Rank bridges by the relays that they reach (not built) | It cannot serve two guards that each reach one relay. |
| Every member probes each 1.5 s while the bridge's path has no queue | On the fast cell above, the share of speech fell from 1 to 0.43. The interval now grows with the neighbor count. |
| Let a member with a mesh path stand only while its own site lacks the relay | A guard between two sites was elected 14 times in 25 s. The relay's own list now qualifies it too. |
| Carry only alerts between two bridges that each reach one relay | The far guard's alert stayed `saved`. The two bridges now return floods and link state, as one that reaches both does. |
