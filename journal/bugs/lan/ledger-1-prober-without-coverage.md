# A prober without coverage kept two sites apart

- **Found by:** The independent test of the core on node processes (model-run), case `prober-without-cell`.
- **Symptom:** With a screen and a relay on each half of the LAN, no alert crossed in 25 s, although a guard reached both relays.
- **Cause:** Only a guard that probes notices a relay that its site lacks, and the guards deferred to a prober whose path was down.
- **Fix:** While a relay is missing, a guard that hears no working prober probes too.
- **Other attempts:** Not built: ignoring such a prober in the election, which takes 2 to 5 s more and stops the skipping of beacons.
- **Cost:** While a relay is down, each guard of a neighborhood without coverage probes every 3 s.
- **Test:** `SplitLanTest.shouldBridgeTwoPostsAlthoughTheProberHasNoCoverage`.
