# Three checks of the audit had become weaker after they failed

**Found by:** The review of recorded results (model-run).

| Change after a failure | Outcome |
|---|---|
| "A frame within 5 s" became "half of all frames" | Restored as `video_outage`, beside the share. It leaves out only the shortage, in which the loss order demands that video stops. Its corruption freezes a screen for 7 s of every 20 s. |
| `waiting_for_keyframe` may last 5 s | The old form was wrong: the reason is true after any lost base frame, also while the source is connected. `video_outage` bounds the whole wait, across changes of reason. |
| Frames of the first second after a full disk were exempt from `footage_lost` | The old form was wrong for a frame whose keyframe the full disk had dropped. The exemption ends at the next keyframe, which took 0.29 s in one run. Speech has none after a full disk. |

`FootageServiceTest.storesEveryFrameAndRequestsAKeyframeAtTheFirstFlushAfterTheDiskRecovers` requires the request within 0.6 s at four phases of the flush,
and every frame from the recovery on at the recorder. Its first version filled the disk for 3 s and saw no request, because the node holds about 25 s of video in memory.

Runs on node processes found two faults of the tool, and the product did not change:

- It expected an entry that was not durable to come again after a restart, which a cursor prevents. `alert_lost` failed on the order of those entries. A repeat is an `alert_duplicate`.
- It recorded a submission 38 ms after a kill, and `alert_not_saved` expected it to be saved. A kill stops submissions at once.

An independent review (model-run) found that `alert_lost` then accepted any position for an entry that was unwritten at a kill, where release 0.5.0 required the position of its repeat.
Such an entry must now follow every written entry that was shown before it, and `alert_order` also checks each final log. Two hand-written records that passed before fail these rules,
and three valid ones pass. The rules have not yet run on node processes.
