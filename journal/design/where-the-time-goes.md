# Where the time goes in the main job

A guard raises an alert and starts the camera. The 150 nearest guards and the screens ask for the feed at random times in the next 500 ms.

[crisis-on-processes.md](crisis-on-processes.md#where-the-time-goes) has the later table of 2,462 real processes. **Here the full size was only simulated.** Real processes ran at a tenth of it, 245 devices, on one AMD EPYC machine of 32 cores. No cluster was used.

| | `match-night-field`, 2,462 devices, simulated time | `sector-field`, 245 processes, wall-clock time |
|---|---|---|
| Runs | 634361cd, seed 1, its three fights | c67fd6ae, seeds 1, 2 and 3 |
| Viewers of a fight | 210 | 154 |
| **The slowest viewer's wait, ms** | **146, 288, 194** | **215, 912, 177** |
| **Limit, ms** | **56, 73, 66** | **47** |
| Alert saved, ms | 19, 19, 20 | 20, 21, 26 |
| Alert shown on half of the devices, ms | 40, 63, 57 | 40, 41, 38 |
| On 90% | 59, 91, 103 | 109, 111, 97 |
| On the last | 113, 145, 161 | 170, 156, 199 |
| From a request to its first frame, half of the viewers, ms | 0, 0, 0 (cached) | 13, 7, 5 |
| 90% | 49, 89, 91 | 99, 100, 107 |
| 99% | 141, 235, 175 | 179, 150, 171 |
| Long tail, from 90% to the last, ms | 97, 199, 103 | 116, 812, 70 |
| Event loop computing, % of the time | Not measured | 7.0, 6.6, 6.3 |
| In the kernel, which includes sending | Not measured | 0.7, 0.7, 0.7 |
| Waiting for a core | Not modelled | 45, 45, 41 |
| Waiting for a datagram or a timer | Not measured | 47, 48, 52 |
| Storage thread waiting for the disk | Not measured | 0.2, 0.4, 0.3 |
| Radio busy in the first second, mean and busiest, % | 5 and 26, 6 and 25, 10 and 42 | 20 and 44, 22 and 44, 18 and 37 |

## After the flow controller and the gradient's rounds

`match-night-field` at c838227a, seed 1, simulated. The limits are those above.

| From a request to its first frame, ms | First fight | Second | Third |
|---|---:|---:|---:|
| Half of the viewers | 0 (cached) | 0 | 0 |
| 90% | 84 | 70 | 66 |
| 99% | 213 | 192 | 158 |
| **The last** | **217** | **244** | **175** |
| Long tail | 133 | 174 | 109 |
| The last over the limit | 3.9 | 3.3 | 2.7 |

The four slowest viewers of each fight are screens, as before: they wait for the first keyframe to cross the venue. Neither change touched that path on an idle channel, and the figures are within the spread of the earlier ones.
The threads' shares were not measured again, because no real processes ran at this size.

## After the keyframe path

The first 19 s of `match-night-field` at c6b04ec4, seed 1, simulated. See [keyframe-path.md](keyframe-path.md).

| From a request to its first frame, ms | First fight | Second | Third |
|---|---:|---:|---:|
| Half of the viewers | 0 (cached) | 0 | 0 |
| 90% | 25 | 63 | 48 |
| 99% | 144 | 204 | 136 |
| **The last** | **150** | **257** | **148** |
| Long tail | 125 | 194 | 100 |
| The last over the limit | 2.7 | 3.5 | 2.2 |

The five slowest viewers of each fight are still screens, and the second fight is 312 m from them. The corridor's hops collide with each other, and pass a part every 4 to 6 ms. The threads' shares were not measured again.

## Method

- Times are from each run's `history.jsonl`, of `./guardmesh sim` and `./guardmesh run`. Every promise held, and the emulator's lag p99 was at most 1.4 ms.
- The shares cover the viewers' processes, from the alert until 90% had a picture: 450 to 490 ms. Their threads' `schedstat` and `stat` in /proc were sampled every 20 ms.
  Clock ticks divide the running time between user and kernel. The rest of the window is the wait for input.
- The limit is a 15 kB keyframe's [loss-free transfer](remaining-goals.md#the-joins-roofline-on-the-field-profile) to the nearest screen: 3.3 ms for each hop, and 30 ms for its later chunks.
  Hops are 25 m long, the radio's range, in a straight line. The screens are 184, 312 and 267 m from the three fights, and 108 m in the sector.

## Why the last ones were last

- **Simulated: a longer path.** The slowest are screens that asked at once, and waited for the first keyframe to cross the venue. They take 2.6 to 3.9 times the limit.
  The limit has no repairs, and no detours around the bowl.
- **Processes: waiting for cores.** The incident wakes all 245 nodes of one machine, and a viewer's event loop waits for a core six times as long as it runs. Handhelds would not share cores.
  On seed 1 the slowest five were guards 55 to 64 m away who asked in the first 60 ms. The one viewer who waited 912 ms on seed 2 was not traced.

## What stands in the way

Twice the limit needs fewer collisions between the hops of the first keyframe's long path to command. Measuring that on processes needs enough machines that no node waits for a core.
