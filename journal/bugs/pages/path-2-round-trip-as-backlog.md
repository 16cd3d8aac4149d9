# A phone's steady round trip counted as backlog

Found by a review of the code (model-run). `LinkDelay` took a ping's whole round trip for a queue, so a fast link with 100 ms lost all enhancement, and one with 250 ms all video during speech.

It now subtracts the least round trip of the last 15 to 30 s. A ping ahead of the first frame measures it, since one behind a keyframe would include that frame. `LinkDelayTest.shedsNothingForASteadyRoundTrip` shows it.
