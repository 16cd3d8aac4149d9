# An island kept a bridge that could not reach command (island-2)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** The bridge's only relay lost its LAN. Another member reached a working relay, but no alert crossed in 120 s.
- **Cause.** The election compared only the paths' grades. The bridge announced a fast path, so nobody else probed. The choice of relay also ignored a relay's mesh bridge.
- **Fix.** The election and the choice of relay compare `ScreenAccess` first. While the bridge has none and lacks a relay, the members probe at the standby rate, unless their cell has a queue.
- **Cost.** Two bits in the announcement. With every screen and one of two relays down, 480 guards on a 300 kbps cell had an alert p99 of 2.8 to 4.8 s (simulated, three seeds).
- **Test.** `IslandWithoutLanTest`, which requires the 5 s deadline from the moment of the fault.

## Attempts

An independent test of the first fix, a single flag, found the faults of the first three rows.

| Attempt | Result |
|---|---|
| Leave the choice of relay alone | A member kept a nearer relay that led nowhere, and so never replaced the bridge. |
| Count a relay with a joining bridge as having access | The faster member displaced the bridge that it depended on, every 4 s. `JOINED` now ranks between the other two. |
| Let members probe whenever the bridge has no access | With only the screens down, those 480 guards sent 26,083 probes, and the alert p99 was 8.5 s. A bridge that reaches every relay now starts no search: 3,301 probes and 0.75 s, as before the fix. |
| Let a new bridge claim access for 3 s, while it finds its relays | It outranked the member that really had access, and alerts missed their 5 s. |
| Announce the path as poor (not built) | It would tie with a poor path to command. |
| Judge whether the bridge lacks a relay by its configured addresses | A second independent test found that a bridge which was enrolled before a relay was added started no search. The roster's relays now decide. |
