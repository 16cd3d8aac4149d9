# An upload displaces live video on an uplink

Found by the independent test of a recorded load (model-run), on node processes. In `upload-displaces-video`, 0.04 of an emergency's base frames arrived. Uploads keep a longer queue than the base layer tolerates, and one refused chunk stops the feed.

After [the fix for keyframes on a cell](record-2-cell-keyframe.md), that case passed its one rerun. The simulated `regressions/upload-displaces-video` rose from 0.07 to at least 0.76,
but is under 0.9 on 8 of 20 seeds. Without a recorder it also missed on 2 of 3, so uploads are not the only cause.

The remainder is open. Holding uploads for 3 s whenever live media is refused or meets a queue leaves 1 miss in 20 seeds (0.65). `LossOrderKnownIssuesTest` shows it.
