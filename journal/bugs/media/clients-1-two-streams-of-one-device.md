# clients-1: two voice streams of one device drop each other's frames

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** With two talkers on one device, a listener of both played as few as 50 of 150 emergency frames.

**Cause.** `VoiceService` remembered the last played frame for each device. Frames travel in bundles, so those of one stream were often older than the last of the other, and were dropped as repeats.

**Fix.** It remembers the last frame for each device and talkgroup.

**Cost.** One small entry for each device and talkgroup that a node has played.

**Test.** `SeveralTalkersTest.playsEveryFrameOfTwoStreamsFromOneDevice`.

**The checker was wrong too.** The scripted client numbers a device's frames with one counter, and `media_order` compared them across talkgroups. Chaos seeds 2, 16 and 85 have a device that talks on two at once, and
passed only because this bug dropped the interleaved frames. Real clients number their streams independently, so there is no order between them. The checker compares within each talkgroup; a repeated or reordered frame still fails.

**Independent review (model-run).** One device talked on two talkgroups for 5 s on an idle simulated radio. Release 0.5.0 kept the order of each source by dropping a third of the speech (`voice_share` 0.66).
The fix plays all of it, at most 199 ms old. A second checker reported 1,008 violations when it ordered each source's frames, and none when it ordered each talkgroup's.
