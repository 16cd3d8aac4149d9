# Limits of `capacity-24` and the RTP test had been lowered

**Found by:** The review of recorded results (model-run).

| Change after a failure | Outcome |
|---|---|
| `capacity-24`: a live share of 0.35 instead of 0.5, and none for the screens | Both are restored, beside the later limits. Seed 1 gives 0.96, and 0.76 against 0.25 (simulated). CI does not run this scenario. |
| H.264: 48 consecutive frames instead of 60 | Restored. |
| Layered VP8: 48 instead of 60 | The old form was wrong. That clip has a keyframe every 60 frames, and enhancement pauses after each. `FrameRunTest` requires 60 of a feed without periodic keyframes. |
| A rising jam instead of 70% | The old form was wrong. It required 20 base frames with no enhancement, but at 70% there is often room for layer 1: three of six simulated seeds showed some too often. `FrameRunTest` keeps the 70%, and requires 20 consecutive base frames without layer 2. |

The product did not change. `FrameRunTest` runs four seeds, and passed on 40.
