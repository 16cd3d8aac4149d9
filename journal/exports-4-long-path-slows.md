# A phone loses speech for a second when its long path suddenly slows (open)

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `camera-long`.
- **Symptom.** A phone filmed and talked over a round trip of 120 ms. When the link fell from 100 Mbps to 300 kbps, 40 to 44 of the next 50 voice frames were lost, in 3 of 3 drops. Speech was whole from the second after that. A fall to 800 kbps lost none.
- **Cause.** The [larger frame window](gateways-3-camera-behind-a-delay.md) has five frames in the link before a reply can show the change. They take 670 ms at the new rate, and speech waits behind them. The earlier window lost no speech, but sent 11 of 20 pictures a second on this path at all times.
- **No fix was tried.** By calculation, a pause at the first overdue reply still leaves four frames in the link. Speech needs a connection of its own.
- **Test.** `frame-window.test.js`, as an expected failure.
