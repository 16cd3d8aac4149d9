# clients-6: video displaces speech on a slow phone link

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** A phone on 800 kbps that watched a 1.2 Mbps feed got 0 of 750 all-call frames in time, and emergencies 1.0 to 2.5 s late.

**Cause.** One threshold covered every layer and voice, and it saw a backlog only after the kernel's buffer and 64 KiB more were full.

**Fix.** `LinkDelay` measures the whole backlog with WebSocket pings behind the video, and sheds enhancement and then base frames.

**Tried first.** Keeping a layer off for as long as speech went on would have let one stall end video on a busy talkgroup. With a single ping in flight the backlog was seen too late: 125 of 1,000 voice frames were late in the model at 250 kbps.

**Cost.** Up to 20 pings a second while a phone watches. After a stall of the link, a layer stays off for 1 s, or up to 10 s during speech. Where even the base layer does not fit, each retry still delays some speech: under 10% of the frames at 250 kbps in the test's model.

**Test.** `LinkDelayTest`.
