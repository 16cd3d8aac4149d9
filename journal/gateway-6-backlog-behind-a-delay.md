# A phone behind a delay read one batch of alerts for each round trip

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `phone-backlog`.
- **Symptom.** On a fast link, 5,000 alerts took 12 s at a round trip of 60 ms, and over 25 s at 200 ms or during speech. 0.5.0, which did not pace them, took 1.5 and 5.4 s, but delivered half of the speech late at 200 ms.
- **Cause.** [The window of batches](cursor-1-backlog-during-speech.md) took the path's own round trip for a backlog.
- **Fix.** A ping ahead of the first batch measures that round trip, and up to 200 ms of it is discounted. Without speech, half as much again is, because TCP's pacing otherwise kept the window at one batch at 200 ms.
- **Open.** During speech, at most 80 entries are in the link: 5,000 take 4.3 s at 60 ms, 8.5 s at 120 ms and 14 s at 200 ms. Without speech they take 1.6, 3.4 and 7.0 s (one run each). Emergencies and orders do not wait for them. In a model of a 2 Mbps link at 200 ms, windows of 16 and 40 batches made 11% of the speech late, and 8 none.
- **Test.** `LinkDelayTest.roundTripOfAnIdleLinkIsNoBacklog`. `deliversFiveThousandAlertsInFiveSecondsDuringSpeechAtALongRoundTrip` is expected to fail.
