# A phone loses speech for a second when its long path suddenly slows (partly open)

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `camera-long`.
- **Symptom.** A phone filmed and talked over a round trip of 120 ms. When the link fell from 100 Mbps to 300 kbps, 40 to 44 of the next 50 voice frames were lost, in 3 of 3 drops. Speech was whole from the second after that. A fall to 800 kbps lost none.
- **Cause.** The [larger frame window](gateways-3-camera-behind-a-delay.md) has five frames in the link before a reply can show the change. They take 670 ms at the new rate, and speech waits behind them. The earlier window lost no speech, but sent 11 of 20 pictures a second on this path at all times.
- **Fix.** No reply can come sooner, so the frames in the link must be smaller. While the page sends speech over a round trip of 33 ms or more, the encoder's target falls to what a whole window can hold at 300 kbps without making speech late.
- **Measured** in Chromium against node processes, over a delayed TUN link that fell to 300 kbps four times in each run. Late or lost voice frames for each fall: at 120 ms, 41 to 55 before and 0 to 2 after; at 200 ms, 21 to 83 before and 3 to 7 after. The picture rate on the fast link stayed at 17 to 20 of 20.
- **Rejected.** A pause at the first overdue reply still leaves four frames in the link, by calculation. Two frames during speech would bring back 4 to 11 pictures a second, also in the footage. A queue of 150 ms at every round trip still lost 11 to 21 frames at 200 ms.
- **Remainder.** The independent test of the second fixes (model-run) lost 8 to 29 frames when the fall came 0.5 s after the press. The share applied only from the first speech, 0.4 s after the press, and the quantizers then needed about a second to follow. The first fix's test hid this, because its frames shrank at once and it had no keyframes.
- **Second fix.** The share applies from the press, and a lower share raises every layer's quantizer at once, by 128 steps for a factor of e. Late or lost frames for each fall 0.5 s after the press, at 120 ms, with Chromium's fake camera: 8, 11, 27 and 32 before; 7, 0, 2, 0, 8, 0, 3 and 1 after. A first guess of 64 steps lost 0, 1, 6 and 26: the frames were still half again too large. At 200 ms, eight falls lost 30 to 72 before and 1 to 42 after. The two changes were not measured separately.
- **Cost.** During speech, live video and footage have 45% of their bitrate at 120 ms, and 30% at 200 ms. In a detailed scene the step should overshoot, and lower the quality further until the feedback corrects it; that was not measured.
- **Open.** A fall can still cost speech, up to 0.8 s at 200 ms. Real frames reach twice their target size, and that path leaves little time for a queue. In the model, a keyframe that is sent as the link falls queues past the voice deadline: 14 kB alone take 370 ms at 300 kbps. Shrinking it was not tried, because its quantizer starts at 237 of 255. Speech needs a connection of its own.
- **Test.** `frame-window.test.js` drives the real `RateController`, with falls from 0 to 4 s after the press, and bounds both shares from above and below. Six cases fail without the quantizer step. The keyframe is an expected failure, and so is a press 0.2 s after the fall, which an independent review (model-run) restored from the first test. Only the runs in Chromium cover the share's path from the press to the encoder.
