# A phone behind a delay read one batch of alerts for each round trip

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `phone-backlog`.
- **Symptom.** On a fast link, 5,000 alerts took 12 s at a round trip of 60 ms, and over 25 s at 200 ms or during speech. 0.5.0, which did not pace them, took 1.5 and 5.4 s, but delivered half of the speech late at 200 ms.
- **Cause.** [The window of batches](cursor-1-backlog-during-speech.md) took the path's own round trip for a backlog.
- **Fix.** A ping ahead of each batch on an idle link measures that round trip. After four of them, a least round trip of 50 ms or more is discounted, up to 200 ms. Without speech, half as much again is, because TCP's pacing otherwise kept the window at one batch at 200 ms.
- **Failed attempt.** The first version trusted one ping, and flushed it together with its batch. It then waited in the same 16 kB TLS record, which made a 2 Mbps link look 60 ms long. A reloading page played 83 to 139 of 150 all-call frames, against 123 to 146 without the change, on a loaded host. With its own flush, both play 140 to 144.
- **Open.** During speech, at most 80 entries are in the link: 5,000 take 4.5 s at 60 ms, 8.6 s at 120 ms and 14.5 s at 200 ms. Without speech they take 1.7, 4.3 and 7.9 s (one run each). Emergencies and orders do not wait for them. In a model of a 2 Mbps link at 200 ms, windows of 16 and 40 batches made 11% of the speech late, and 8 none.
- **Test.** `LinkDelayTest.roundTripOfAnIdleLinkIsNoBacklog`, `slowFirstPingsOfAStartingPageAllowNoSecondBatch`. `deliversFiveThousandAlertsInFiveSecondsDuringSpeechAtALongRoundTrip` is expected to fail.
