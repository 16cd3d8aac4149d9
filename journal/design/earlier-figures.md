# Figures of earlier builds

The manual carried these figures long after the code that they measured was replaced. Its main table was of release 0.5.0, under the name of a commit (a976868) that a rebase had removed,
and a reader took it for the present. Repeating every run costs tens of core-hours, so the manual keeps what was measured again, and the rest is here, unchanged. The text below speaks of its own time.

## Revocation

Simulated time, seeds 1 to 3, before 0.5.0's video transport. The shares compare the frames of the second after the revocation with a run without one. The video share includes
enhancement frames, and varies by a few points between equivalent runs. Every alert of that second arrived.

| Scenario and time | Devices | Until the last sends with the new key, ms | Voice share | Video share |
|---|---|---|---|---|
| `match-night`, 17.9 s | 2,462 | 42 to 44 | 1.00 | 0.90 to 0.99 |
| `capacity-12`, 17.5 s | 2,462 | 46 to 60 | 1.00 | 0.96 to 1.01 |
| `uplink-island`, 4 s | 311 | 50 to 60 | 1.00 | 0.97 to 0.99 |
| `overload`, 31.9 s (90% jamming) | 11 | 26 to 206 | 0.94 to 1.00 | 1.00 or more |
| `overload`, 41.9 s (96% jamming) | 11 | 6 to 70 | 0.85 to 1.00 | None flows |
