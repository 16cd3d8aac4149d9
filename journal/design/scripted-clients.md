# One client for the simulator and for real processes

A history from `sim` can be compared with one from `run` only if the same client wrote both. The client is therefore
written against an asynchronous session and a clock. The simulator implements the session with two queues, and the
real-process harness with a WebSocket. The fault schedule is shared in the same way.

## What the client may discard

A client that filters its input hides the node's errors from the checker. One that filters nothing reports violations
that no node could prevent, because frames are in transit between node and client.

| Option | Verdict |
|---|---|
| Always act as a decoder: drop what is out of order or lacks its reference | Rejected. `video_undecodable` and `media_order` could never fail. |
| Record everything | Rejected. A frame can expire during a client's pause, or cross an `unwatch`. |
| Record everything, until the client itself has dropped a frame or has just repeated a request | Chosen. |

A node patched to skip its reference check failed 16 of 16 chaos seeds, so the choice leaves that check effective.

## Selectors and independent checkers

Selecting devices by talkgroup or distance extends the scenario format, and a checker written for the plain format cannot
read it. Each run therefore writes the resolved scenario beside its history. Chaos uses the same writer, so each random
scenario is an ordinary file. The first version missed a detail: a checker matches an action with events that have the same
fields, so an `alert` with `emergency: true` needs that field in its `alert_send` line too.

## Input files

The YAML reader works on SnakeYAML's node tree, because binding to records loses the line numbers of semantic errors, such
as an unknown device. Of 72 variants of a device file (other separators, encodings, number forms, title rows) and 27 of a
scenario, 68 gave the expected result and 29 were rejected with a message that names the file and the cause. The other two
printed accented names as question marks under an ASCII locale; the launcher now sets UTF-8.
