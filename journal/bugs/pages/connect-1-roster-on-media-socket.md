# The roster held up a phone's socket (also connect-2)

- **Found by:** The independent test of clients and connectors (model-run).
- **Symptom:** At 800 kbps a sign-in caused a reconnection loop. At 5 Mbps sign-ins left 448 of 800 all-call frames.
- **Cause:** Each change fetched 453 kB on the media WebSocket.
- **Fix:** The page fetches it over HTTP with gzip, one request at a time. In one run each of the reproductions on node processes, `roster-reconnect-loop` showed the order after 0.1 s, and `roster-displaces-speech` played 753 of 800 frames, at a load average of about 40. The node's time for compression was not measured.
- **Test:** `PageContinuityTest.shouldFetchAChangedRosterCompressedAndOutsideTheMediaSocket`.
