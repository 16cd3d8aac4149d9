# outside-15: a marker on each H.264 slice splits pictures

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** 240 pictures became 960 undecodable frames.

**Cause.** Each marker ended a frame.

**Fix.** A sender's first keyframe ends at the next timestamp, which shows what its markers mean. If they end slices, pictures go on ending at the next timestamp, or after 100 ms without a packet.

**Cost.** One frame interval of delay for the first keyframe of any H.264 sender, and for every picture of such a sender.

**Test.** `FrameAssemblerTest.h264SlicesWithAMarkerEachFormOnePicture`.
