# Patching talkgroups to radios

## Problem

A node's RTP input takes one Opus stream, holds the floor while packets arrive, and needs a restart to change. Radio gateways send G.711, often also in silence, and some return their own transmission.
The targets are eight patches, at most 60 ms added, and a whole first word. `rtp_voice_input` and `rtp_voice_outputs` stay: they are released, and a body camera's microphone uses them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The first word, since the floor takes 120 ms | Drop speech until the grant, as the page does; delay all speech by a fixed 120 ms; hold the floor permanently; buffer, and send a burst at the grant | The burst, with true capture times. Only the first frames are later than 60 ms, and no listener is told that old speech is fresh. A radio's user hears no grant tone, so dropping would clip every first word. |
| Pacing towards the radio | A jitter buffer and a 20 ms timer; forwarding on arrival | Forwarding. The radio gateway buffers anyway, and a second buffer would take the whole 60 ms. |
| Echo | Cancellation; waiting for a pause after the mesh's speech; half duplex with a guard time | Half duplex. A vocoder's echo is not linear, and waiting for a pause would lose a prompt reply's whole first phrase. Feedback through two gateways ends at the floor's time limit, after which a patch needs silence. |
| The switch | A record in the alert log; the gateway's own file, relayed by its node | The file. It needs no new record kind, but only that screen's wall has the switch. |
| Privacy | A filter in the gateway; one in the node | The node, which learns first that a talkgroup has become private. A call's channel is not a private talkgroup in the roster, and is delivered to every listening client, so the filter lists what may pass. |
| Authentication beyond loopback | The source address; SRTP | SRTP with a fixed key, on the JDK's AES and HMAC, checked against ffmpeg. Without signaling, a restarted receiver does not know the rollover counter, so it searches. A recording can be replayed once after each restart of the gateway. |

After the patch's own release, the floor's handover takes 320 ms. Speech that resumes just then is near its deadline, which is a known issue; the default hang time of 1 s makes it rare.

## What an independent test found

- A failed write closed the node's connection inside the patch's own call, and the exception left the input broken for as long as packets came. The client now reports a disconnection from a task of its own.
- After a stall of 2 s, the backlog was dated as fresh. I had treated every resumption as a new stream, because some gateways pause their timestamps in silence. The two cases differ in what follows: a backlog arrives faster than real time.
  A late stream is now held until one packet comes at its normal pace, which costs a pausing gateway one packet's time.

## Measurements

The [manual](../../docs/operating/radio-patch.md#measurements) has two runs of `RadioPatchBenchmark`. A third failed before it measured, because the gateway process's CPU time could not be read. It had probably exited; its log was not kept, and the cause is unknown.
Those runs coincided with the start of 18 node processes, and the benchmark's own nodes have no warm-up. That may explain the slowest first frames, but I did not confirm it.

| On two shared virtual cores, one run each | From the radios: p50, p95 | First frames: p50, worst | Frames at the guard |
|---|---|---|---|
| Encoding the waiting frames at the grant | Not valid: frames were matched by position | 222, 512 ms | 6,247 of 6,400 |
| **Encoding them on arrival** | 7, 38 ms | 158, 239 ms | 6,400 |
| The same, at a load average of 80 | 10, 219 ms | 211, 439 ms | 6,005 |

The first frames cannot meet 60 ms while the floor takes 120 ms. The remaining option is a floor that a screen can take at once and lose afterwards, which is a change of the protocol.

## A sender that loses samples

On a loaded host, `RadioPatchTest` heard no speech for 60 s after a node's restart. Its radio sent a packet for each poll, so its timestamps fell behind the clock.
The input dated frames by the packet with the least delay, and followed a slow clock by only 0.1%. Every later frame was therefore too old, until the stream paused, which a continuous carrier never does.
A stream that stays late for 300 ms is now dated anew. A backlog arrives faster than that, and is still dropped. The cause was found by reading, and a unit test covers it; the system test is unchanged.
