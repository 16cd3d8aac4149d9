# A phone played no all-call while it loaded the alert log

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `backlog-displaces-speech`.
- **Symptom.** After a reload with 4,000 reports on a 2 Mbps link, the page played 0 of 150 frames.
- **Cause.** The backlog filled the socket's buffers, and speech waited behind them.
- **Fix.** For a client beyond loopback, each batch of a backlog waits for the pong behind the previous one, and has 10 entries during speech. The page then played 139 frames, against 138 without a backlog, and caught up about as soon as before (one run). Cost: a round trip for each batch, and 0.5 s for a client that ignores pings.
- **Test.** `LinkDelayTest.sendsOneBatchOfABacklogAtATimeAndASmallOneDuringSpeech`. Only the reproduction covers a real link.
