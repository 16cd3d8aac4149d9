# A phone behind a delay read one batch of alerts for each round trip

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `phone-backlog`.
- **Symptom.** On a fast link, 5,000 alerts took 12 s at a round trip of 60 ms, and over 25 s at 200 ms or during speech. 0.5.0, which did not pace them, took 1.5 and 5.4 s, but delivered half of the speech late at 200 ms.
- **Cause.** [The window of batches](cursor-1-backlog-during-speech.md) took the path's own round trip for a backlog.
- **Fix.** A ping ahead of each batch on an idle link measures that round trip. After four of them, a least round trip of 50 ms or more is discounted, up to 200 ms. Without speech, half as much again is, because TCP's pacing otherwise kept the window at one batch at 200 ms.
- **Failed attempt.** The first version trusted one ping, and flushed it together with its batch. It then waited in the same 16 kB TLS record, which made a 2 Mbps link look 60 ms long. A reloading page played 83 to 139 of 150 all-call frames, against 123 to 146 without the change, on a loaded host. With its own flush, both play 140 to 144.
- **Second fix.** During speech, eight batches were only 80 entries, so 5,000 took 4.5 s at 60 ms, 8.6 s at 120 ms and 14.5 s at 200 ms. On a long path the window grows on to 40 batches, by a quarter in each round trip, while pongs show at most 20 ms of queue. They take about 2, 5 and 7 to 8 s (case `speech-backlog`).
- **Failed attempts.** Doubling the large window outran TCP's own: 10 s at 200 ms, and 8% of the speech late by the page's clock bound. Growing it at up to 60 ms of queue gave 9 s and 2%. In a model of a 2 Mbps link, that limit with doubling made 11% late.
- **Further attempts,** on node processes with 4,900 alerts during speech at 200 ms, two runs each. The window of 40 batches took 7.4 and 7.5 s, with 1% of the speech late. One of 400 passes the expected failure's model, but took 6.8 and 6.9 s, and was not kept for that little gain. With twice its growth it took 9.1 and 9.3 s, with 5% late. Without any pacing, the read took 5.4 and 6.0 s, with 57 and 70% late, so no window reaches 5 s on a new TCP connection.
- **Cost.** At 200 ms, up to 1% of the speech is late during the read, against 54% in 0.5.0. Pacing is still slower than 0.5.0, which took 2.1, 3.3 and 5.7 s during speech. Without speech the read takes 1.9, 3.9 and 7.9 s, against 2.1, 3.1 and 5.2 s. Emergencies and orders do not wait for it.
- **Test.** `LinkDelayTest.roundTripOfAnIdleLinkIsNoBacklog`, `slowFirstPingsOfAStartingPageAllowNoSecondBatch`. `deliversFiveThousandAlertsInFiveSecondsDuringSpeechAtALongRoundTrip` covers the second fix, on a modelled link without TCP. Its variant with 10,000 alerts is the expected failure.
