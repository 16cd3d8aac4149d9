# Clients and cameras that misbehave

Figures are wall-clock, on a shared 32-core Xeon at a load average of about 80.

## The start-up deadlock

The warm-up thread and the event loop initialized Netty's `HttpHeaders` and `EmptyHttpHeaders` in opposite orders. Initializing that pair first would have left
every other such cycle, and running the warm-up before the API would delay a panic button by seconds. The warm-up now runs in steps on the event loop, whenever
that would wait. The race appeared once in over 1,000 starts, so the test checks its cause: the JVM's log must show one thread running the static initializers
of Netty and Jackson.

The watchdog counts its own checks instead of time, so that a paused process does not exit on resuming. It logs from a further thread, because the stalled one
may hold the log.

## API clients

Release 0.3.0 refused the 65th connection, and let each hold 4 MiB. A higher limit only moves the lock-out, and an idle timeout would close a silent panic
button's connection. So a new connection displaces the least useful one, and all share 12 MiB. At that limit the oldest backlog is closed, not the largest,
which could be a healthy client's newest reply.

With 100,000 alerts of 700 bytes, 60 clients each sent five `read_alerts` calls and read nothing. Another client called `get_clock` meanwhile. Two runs each:

| Cumulative | Peak resident, 1,000 KiB | `get_clock` p90 / max, ms | Full collections |
|---|---|---|---|
| One limit, and reads paced to a quarter of the time | 118, 114 | 56 / 120, 44 / 129 | 40 |
| Entries formatted as they are written | 114, 115 | 51 / 121, 23 / 112 | 30, 32 |
| WebSocket replies encoded outside the heap | 114, 114 | 11 / 125, 12 / 99 | 14, 13 |

I had expected pacing to be enough, but a page of 1.2 MB outlived the young generation, so most reads caused a full collection of 40 ms. Shorter pages would
remove the remaining pauses. They would also break a client that takes a short page for the log's end.

A client was slow at 64 KiB unread, which one large keyframe exceeds. It is now slow after 300 ms above that mark. Alert backlogs keep the byte limit, since they
can wait.

## RTP clocks

From arrival times and timestamps alone, a standing delay and an RTP clock that stopped look the same. Release 0.3.0 guessed a step after 2 s, and so delivered
3 s old frames, while a real backward step froze video for the same 2 s. The rules now need evidence:

| Observation | Taken as |
|---|---|
| The timestamp decreases by over 100 ms | A step. The packet keeps its predecessor's age. |
| Sender reports show the RTP clock losing time against the sender's wall clock | A step of that size. |
| Any other increase in delay | Delay, for as long as it lasts. |
| A stream that starts just after the node was paused | Of unknown age, until the socket is drained. |

The drift allowance hid the same fault: at 500 ppm it would have erased 1.5 s of standing delay in 50 minutes. It now applies only to packets under 100 ms old,
which also allowed raising it to 2,000 ppm for cameras that stamp 29.97 frames a second as 30.

Not detectable: a delay that is there from a stream's first packet or grows more slowly than that allowance, and a forward step during a delay. A sender that
stops its RTP clock and sends no reports stays frozen until it restarts, and the node logs why.
