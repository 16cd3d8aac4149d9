# Losses and wrong answers in footage, recordings and exports

## Problem

Clients that drove 0.4.0's real processes found six faults. Each came from a local rule that ignored its consequence.

| Fault | Cause | Now | Test |
|---|---|---|---|
| An 85 MB alert log became a 320 MB recording, with interruptions on a healthy disk. | The recorder subscribed from the log's start at each boot and after each overflow of its queue, which the log itself caused. | It stores its cursor, and reads the log only while its queue is under a quarter full. | `AlertCopierTest`, `IncidentCommandTest` |
| Two seconds of a full disk deleted every clip and a photo. | Each failed write evicted a clip, whether or not that could help. | Frames wait in memory. After 5 s, clips are evicted only if they cover the missing bytes. | `FootageRetentionTest` |
| A full store made all 450 frames of an emergency undecodable. | Their keyframe was in a routine clip. | An emergency marks the clips that it depends on and requests its own keyframe. Routine groups of pictures are evicted from their end. | The same |
| A second recorder got nothing of a guard who had restarted. | The first receipt came before the second recorder's announcement. | Recorders announce each other, and a clip awaits an absent one for an hour. | The same |
| `--alert ID --device 2` exported 0 of 300 frames, without a gap. | A delayed alert was dated by its arrival. | It is dated by the measured clock, or else by the earliest time that its sender's clock or roll call allows. A named camera without media is a gap. | `AlertExportTest` |
| `verify` accepted a ZIP file with two timelines, and refused one of an intact directory. | The ZIP file system shows one entry for each name, and the manifest had to be at the root. | Every entry is read, both by the central directory and as a stream, and the two must agree. | `ExportVerificationTest` |

On 0.4.0, with only the calls that it lacks removed from them, these tests fail: 11 of the 12 cases of `FootageRetentionTest`, 10 of 12 of
`ExportVerificationTest`, the 3 new ones of `AlertExportTest` and the 3 new ones of `IncidentCommandTest`. `AlertCopierTest` tests a class that 0.4.0 lacks.

## Options

None of the rejected options was built, so they have reasons and no numbers.

| Question | Rejected | Why |
|---|---|---|
| Which alerts does the recording have? | Scan it at each start. | A match's recording is over 10 GB. A lost cursor file only repeats alerts. |
| How long does a clip await a second recorder? | A fixed delay after the first receipt. | No delay covers a recorder that is down. Waiting is nearly free, since a clip with one receipt is evicted first. |
| | Store the known recorders on the handheld. | It needs a disk that may be full, and misses a recorder that started while the guard was away. |
| When was a delayed alert raised? | Trust its sender's clock. | A fast clock would hide the footage. Too early a start only makes an export longer. |
| Does a silent device hold footage? | Assume not. | That was the silent gap. The recorder now stores roll call, and asks the named devices before an export. |

## Checked with real processes

16 node processes on the ideal profile, wall-clock time, one run each.

- Two guards were cut off for 50 s. One sent an alert, and the other filmed 300 frames and restarted. The second of two recorders was down from before their return
  until 43 s after it. Both recorders' exports of that alert and camera had all 300 frames.
- A recorder was killed three times while and after three screens sent 10,600 alerts of 480 bytes. It stored 10,992 records of them and declared no loss. The 392 repeats
  follow the first kill, because the cursor is written with the batch after its alerts. The last two starts stored none.
  That run broke `alert_missed` (reach p99 33 s): 5 MB in 19 s is probably more than its multi-hop path carries, but that was not traced.

## Left

A guard who returned from a 42 s partition had an offer accepted only 22 s later. Offers back off to 16 s, and a new route does not reset that.
