# The node process

Figures are wall-clock time on a virtual machine with 32 cores that other jobs shared; each table gives the load average.
[node-cost.md](node-cost.md) has CPU and memory.

## One thread, and timers finer than a millisecond

The protocol is single-threaded, and its repair and pacing timers are often under 1 ms. Netty's NIO loop rounds every timeout up to a
whole millisecond (`NioIoHandler.millisBeforeDeadline`). The options were compared by reading, not by measurement:

| Option | Why not |
|---|---|
| Netty's epoll transport | Precise, but a native library, and `demo` would stop working on macOS. |
| A timer thread that wakes the selector | Two wake-ups and a cross-thread handover for every timer. |
| A blocking UDP thread as the protocol thread | One socket only; every API message would cross threads. |
| **`ManualIoEventLoop`: select for the whole milliseconds, park for the rest** | Chosen. A parked thread is deaf, so it parks 400 µs at most. |

Timeouts over 20 ms are rounded up, since beacons need no precision. While forwarding a feed, the thread woke 409 times a second.

## Events are queued

The protocol forbids calls from its own callbacks, but the RTP gateway and the recorder want to make them. So callbacks are queued and
dispatched after `poll`. That creates a hazard: a grant or frame for an old request could reach a new one on the same talkgroup or
source. Each press and watch therefore queues a marker, and receives only the events behind it.

## A second viewer

Repeating `watch` restarts delivery from a keyframe, which would interrupt the first viewer and the recorder. A local copy of the frames
since the last keyframe would not help either: cameras send keyframes only on request, so those frames are mostly past their deadline. The
node instead asks for a keyframe without interrupting, and tracks for each viewer which frames it was given. The same tracking keeps a slow
reader's stream decodable.

## A clock that counts suspend

`System.nanoTime` stops in suspend, so frames in a socket buffer would look fresh after it. Java 17 reaches `CLOCK_BOOTTIME` only through
`/proc/uptime`. The node reads that file only when the wall clock's offset from `nanoTime` changes. After a suspend the clock can be up to
10 ms short, and a suspend under 20 ms can go uncounted until the next one. This is tested with injected clocks, not with a real suspend.

## Warm-up

The first alert in `run` of `gate.yaml` took 489 ms to reach everyone, against 55 ms in the simulator. Every hop loaded classes, linked
lambdas and interpreted Ed25519 for the first time. A real handheld is in that state too, after hours of beacons only.

`WarmUp` plays 2 s of video, voice and alerts among four in-memory nodes, through the real WebSocket API. It takes 1.4 s (2.2 s of CPU
time with JVM start-up) and 4 MB. Alternating runs of the `gate` devices, one alert and ten viewers, C1 only, at a load average of 125 to 195:

| Seed | Alert, median / max ms, cold | warm | Join, median / max ms, cold | warm |
|---|---|---|---|---|
| 1 | 949 / 2,062 | 182 / 244 | 3,171 / never | 159 / 425 |
| 2 | 437 / 1,670 | 73 / 133 | 3,320 / never | 102 / 214 |
| 3 | 233 / 495 | 123 / 185 | 414 / 727 | 187 / 262 |
| 4 | 279 / 430 | 189 / 344 | 346 / 750 | 406 / 890 |

The emulator lagged by more than 5 ms in all of them, so only the direction counts. In a second series of four pairs the warm run won every figure. Its one
pair within the lag limit (seed 4, load average about 50) gave alerts of 178 / 227 ms cold and 39 / 64 warm, and joins of 178 / 265 and 81 / 112.

A class-loading log then showed that the first
incident still linked the file storage's lambdas, so a node now writes and deletes one file at start-up, which also finds a bad disk early.

On real interfaces the warm-up runs on another thread after the API is up, because a restarted panic button must not wait for it.

## Real interfaces

Java has no `SO_BINDTODEVICE`. One socket binds the interface's address and one its subnet's broadcast address, which tells the radio from
the LAN as long as their subnets differ. The node polls the interface every second and rebinds.

The namespace test found one thing that I had assumed wrongly: a revoked device still decrypted overheard video just after the
revocation. Nodes keep sending with the old key for 10 s, so that nobody is cut off. The status now shows the key in use, and the test checks
from that moment on.

The benchmark found that the load estimate for radios without signals took host latency for jamming: on an idle virtual bridge it read 0.2 to
0.8 busy, and a layered feed stayed at its base, 7.5 of 30 frames a second. One run of three also lost base frames (25 of 30
a second arrived, at an estimate of 0.84). The simulator, with its fixed 0.2 ms, did not show it.
