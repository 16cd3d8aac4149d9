# Open: a prober that reaches only the near relay keeps two sites apart

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `prober-with-one-relay`.
- **Symptom:** On a split LAN, no alert or speech crossed in 25 s, although one guard reached both relays.
- **Cause:** That guard deferred to a [working prober](ledger-1-prober-without-coverage.md), which did not reach the missing relay.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `PartialRelayReachTest.shouldBridgeTwoPostsAlthoughTheProberReachesOnlyTheNearRelay`, expected to fail.
