# A camera displaces its guard's emergency speech on a slow uplink

Found by the independent test of the network fixes (model-run), on node processes (`video-displaces-speech`): 0.88 of the speech arrived at 500 kbps, against 0.99 in 0.5.0.

**Cause.** [The fix for keyframes on a cell](record-2-cell-keyframe.md) grants a feed 800 ms of further burst and ignores a queue for 1.2 s. Voice expires after 400 ms in that same queue.

**Fix.** Taking the burst back would restore that bug, and one large keyframe would still outlast voice. While voice shares the path, `VideoWindow` keeps the burst in the sender's queue instead. The simulated `slow-uplink-speech` rose from 0.74 to 1.00.

The first version starved video after a handover from 20 to 200 ms, which `MediaRecoveryTest` caught; the window follows such a step after 3 s. It costs a keyframe a few round trips on a path that has not yet carried much.

`LossOrderTest` shows it.
