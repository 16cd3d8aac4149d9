# A phone's backlog was slow while anybody talked

- **Found by** the independent test of the pages' fixes on node processes (model-run), case `backlog-during-speech`.
- **Symptom.** On a fast link with a 30 ms round trip, 5,000 alerts took 16.8 s during speech. They took 0.4 s before [the backlog was paced](browser-3-backlog-displaces-speech.md); no release has the delay.
- **Cause.** One batch of 10 entries was in the link at a time, whatever its rate.
- **Fix.** Up to eight batches await their pongs. The window grows by one for a pong within 60 ms, and halves for one after 100 ms. The same read takes 2.7 s (one run).
- **Cost.** A link that slows down suddenly can hold 400 entries once. With a round trip above 60 ms, the window stays at one batch.
- **Test.** `LinkDelayTest.deliversTenThousandAlertsInFiveSecondsDuringSpeechOnAFastLink`.
