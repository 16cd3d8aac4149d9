# The field profile on many hosts

**Problem.** In release 0.4.0, `match-night-field.yaml` could not run as processes: on 65 machines the emulator lagged by 58 ms at the median and 6.7 s at p99.
The field profile's interference range covers most of the venue, so every host got nearly every frame, up to 47,000 a second, and evaluated each at all
radios in reach. That took a core. The first host also replayed the whole venue on the thread that decides the uplinks.

## Options

| Option | Verdict |
|---|---|
| Drop distant frames, or replace them with a mean noise floor | Not built. It changes the model, and bursts of interference would vanish. |
| **Keep every frame, but evaluate it only at the host's own radios and at remote ones that contend or are addressed** | Built. An idle remote radio affects nothing, and derives its state from the frames on the air when it next sends. |
| **Send a payload only where present shadowing and walls allow a radio to sense it** | Built. Other hosts get the size, in 50 ms batches. |
| **Replay the venue on a thread that no delivery waits for** | Built. |
| Send no payload to a host that only a rare fading peak could reach | Not built. It would lose real receptions. Try it if the packet rate is the limit. |

The three changes were not timed separately.

## Load of a host

All 1.92 million datagrams of a simulation of `match-night-field.yaml` were recorded, and replayed through each of 64 hosts' models in turn, in ticks of
0.25 ms and with no transit. Figures are the model thread's CPU time on a shared 32-core virtual machine, at load averages of 20 to 50. The backlog is the delay that those times imply.

| Host, ranked by payloads received | Devices | Frames a second, peak | CPU, mean / busiest second | Backlog p99, ms |
|---|---|---|---|---|
| 1 | 47 | 47,404 | 11% / 25% | 0.15 |
| 2 | 47 | 44,834 | 10% / 27% | 0.13 |
| 17 | 24 | 46,143 | 11% / 24% | 0.23 |
| 33 | 24 | 26,910 | 6% / 13% | 0.12 |
| Worst of all 64, in a second pass | | | 34% in the busiest second | 0.56 |

The hosts delivered 48,494,307 receptions, and one model 48,451,584: a difference of 0.09%. An overloaded random night on 24 hosts peaked at 19% on the four that were measured.

The work still grows with the frames in interference range, which here is the venue, but each costs about 5 µs. The replay leaves out the sockets: the median host makes
2,300 writes a second and 4,700 in its busiest, and the worst 13,800.
