# An upload displaces live video on an uplink

Found by the independent test of a recorded load (model-run), on node processes. In `upload-displaces-video`, 0.04 of an emergency's base frames arrived. After [the fix for keyframes on a cell](record-2-cell-keyframe.md), the simulated scenario still missed 0.9 on 7 of 14 seeds.

**Causes.** An upload keeps a queue of 25 to 40 ms, at which the base layer lowers its rate to the minimum. And a 60 kB keyframe queued for so long that three probes timed out, so the path counted as down.

**Fix.** While there is live video, uploads wait whenever the round trip is 12 ms, or half, above its least. `VideoWindow` also applies beside an upload, and for 60 s after a queue.

The window alone left 5 misses in 20 seeds, and an earlier attempt, holding uploads for 3 s after a refusal, 1 in 20. With both rules, 0 of 40 miss. Uploads are slower beside live video. `LossOrderTest` shows it.
