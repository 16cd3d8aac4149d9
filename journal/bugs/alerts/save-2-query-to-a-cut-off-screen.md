# Delivery queries went to a screen that was cut off (save-2, partly open)

- **Found by** the random simulated venues of [relays-7](../lan/relays-7-member-reaches-another-relay.md) (model-run).
- **Symptom.** With one of two screens cut off, an island guard's alert stayed `saved` for 55 s or more, although the other screen showed it.
- **Cause.** A route outlives its screen by up to 240 s. Even attempts take the nearest screen and odd ones a random one, so three draws in a minute miss the working screen one time in eight. Confirmations of orders choose their screen in the same way.
- **Fix.** The relay or screen at which such a route ends redirects the packet to its nearest screen (`ScreenRedirector`).
- **Result.** Of 600 random simulated venues with a split LAN, 16 had an alert without its receipt after 55 s, and 3 have now. Those three were not traced; in one, no screen is cut off. One of those layouts lacks the receipt after 30 s on 18 of 100 seeds.
- **Cost.** A screen whose disk fails does not forward a redirected query. The sender's retries reach the other screens.
- **Attempts.** Redirecting only to a screen on the same LAN left 7 venues. Changing the sender's choice (not built) would also change ordinary retries.
- **Test.** `UnreachedRelayTest.shouldReportDeliveryWhileTheLowestScreenIsCutOff`. `MissingReceiptTest` is the expected failure.
