# Routine talkers silence an emergency on a choked cell

Found by the independent test of a recorded load (model-run), on node processes. In `uplink-talkers`, six talkers share 260 kbps; command hears nobody, and nobody is refused. `UplinkAirtime` grants all voice.

Open. One attempt had each uplink refuse its last-ranked talker at a queue of 150 ms. The emergency's simulated share rose only from 0.17-0.23 to 0.22-0.26, because each talker
uses its own uplink, which sees no other. A late talker also takes the standing queue for its least round trip (349 ms against 23 ms).
Untried: rank the talkers by the flooded claims, and judge by the whole round trip. `LossOrderKnownIssuesTest` shows it.
