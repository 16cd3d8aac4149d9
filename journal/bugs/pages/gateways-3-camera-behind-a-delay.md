# A phone's camera sent one picture for each round trip

- **Found by** the independent test of the gateways' fixes on node processes (model-run), case `camera-delay`.
- **Symptom.** On a fast link, command got 13 of the camera's 20 pictures a second at a round trip of 120 ms, and 4 at 200 ms. The others were missing from the footage too. 0.5.0 skipped none.
- **Cause.** `FrameWindow` allowed one or two unanswered frames, so it took the path's own round trip for a queue.
- **Fix.** The distance of the page's two clock bounds is the idle round trip. While replies come within 33 ms of it, the window grows by up to a round trip of frames, and that part halves at 80 ms. Command gets 18 to 19 pictures a second at 200 ms. At 300 and 800 kbps, all speech still arrives.
- **Cost.** A link that slows down suddenly holds those further frames once.
- **Test.** `frame-window.test.js`, on a modelled link.
