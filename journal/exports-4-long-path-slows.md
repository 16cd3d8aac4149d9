# A phone loses speech for a second when its long path suddenly slows

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `camera-long`.
- **Symptom.** A phone filmed and talked over a round trip of 120 ms. When the link fell from 100 Mbps to 300 kbps, 40 to 44 of the next 50 voice frames were lost, in 3 of 3 drops. Speech was whole from the second after that. A fall to 800 kbps lost none.
- **Cause.** The [larger frame window](gateways-3-camera-behind-a-delay.md) has five frames in the link before a reply can show the change. They take 670 ms at the new rate, and speech waits behind them. The earlier window lost no speech, but sent 11 of 20 pictures a second on this path at all times.
- **Fix.** No reply can come sooner, so the frames in the link must be smaller. While the page sends speech over a round trip of 33 ms or more, the encoder's target falls to what a whole window can hold at 300 kbps without making speech late.
- **Measured** in Chromium against node processes, over a delayed TUN link that fell to 300 kbps four times in each run. Late or lost voice frames for each fall: at 120 ms, 41 to 55 before and 0 to 2 after; at 200 ms, 21 to 83 before and 3 to 7 after. The picture rate on the fast link stayed at 17 to 20 of 20.
- **Rejected.** A pause at the first overdue reply still leaves four frames in the link, by calculation. Two frames during speech would bring back 4 to 11 pictures a second, also in the footage. A queue of 150 ms at every round trip still lost 11 to 21 frames at 200 ms.
- **Cost.** During speech, live video and footage have 45% of their bitrate at 120 ms, and 30% at 200 ms. A keyframe keeps its size, and the encoder needs several frames to follow, so a fall at such a moment can still cost speech.
- **Test.** `frame-window.test.js`, whose modelled frames have the size that speech allows, and the bitrate test in `media.test.js`.
