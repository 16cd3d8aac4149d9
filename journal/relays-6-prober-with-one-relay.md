# Partly open: a prober that reaches only the near relay delays a bridge

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `prober-with-one-relay`.
- **Symptom:** On a split LAN, no alert or speech crossed in 25 s, although one guard reached both relays.
- **Cause:** That guard deferred to a [working prober](ledger-1-prober-without-coverage.md), which did not reach the missing relay.
- **Fix:** Once a relay has been missing for 10 s without a bridge, every idle guard probes rarely (`MissingRelaySearch`). The sites are joined after 10 s plus about 3 s for each neighbor of such a guard, or sooner if there are several. Until then, alerts are late and media is lost.
- **Other attempts:** Searching although a bridge exists left a needless bridge after the LAN's repair. Not built: probing from all guards at once, which would fill a choked cell whenever a relay is down.
- **Cost:** While a relay is down, each neighborhood sends one more probe to each relay every 3 s.
- **Test:** `PartialRelayReachTest.shouldBridgeTwoPostsAlthoughTheProberReachesOnlyTheNearRelay`. Its first assertion, on the delay, is expected to fail.
