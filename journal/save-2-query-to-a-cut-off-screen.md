# Delivery queries went to a screen that was cut off (save-2, open)

- **Found by** the random simulated venues of [relays-7](relays-7-member-reaches-another-relay.md) (model-run).
- **Symptom.** With one of two screens cut off, an island guard's alert stayed `saved` for 55 s or more, although the other screen showed it.
- **Cause.** A route outlives its screen by up to 240 s. Even attempts take the nearest screen and odd ones a random one, so three draws in a minute miss the working screen one time in eight.
- **Attempts.** None yet.
- **Test.** `UnreachedRelayTest.shouldReportDeliveryWhileTheLowestScreenIsCutOff`, an expected failure.
