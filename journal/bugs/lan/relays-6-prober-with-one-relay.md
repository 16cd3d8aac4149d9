# A prober that reached only the near relay delayed a bridge

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `prober-with-one-relay`.
- **Symptom:** On a split LAN, no alert or speech crossed in 25 s, although one guard reached both relays.
- **Causes:**
  1. That guard deferred to a [working prober](ledger-1-prober-without-coverage.md), which did not reach the missing relay.
  2. Once there was a bridge, media waited up to 8 s more for the screens' next site announcement.
- **Fix:** The prober's beacon names the addresses that have never answered it, or whose relay is missing. Its neighbors probe those every 1.5 s until a bridge exists. A bridge that starts to join two sites asks their screens to announce themselves.
- **Earlier attempts:** Rare probes of all relays from every idle guard joined the sites after 10 s plus about 3 s for each neighbor. They remain, for the cases below. Searching although a bridge exists left a needless bridge after the LAN's repair.
- **Rejected:** Frequent probes of all relays, which would bring every guard's handshake to the surviving relay just as it takes over the feeds.
- **Wrong guess:** I blamed the second delay on the 5 s before a bridge returns link state. Without that wait the far screen got the same 81 of 150 frames.
- **Cost:** While a relay is down, each attached guard sends it one probe every 1.5 s, and a prober's beacon has 8 more bytes. The other relays get no more traffic. The prober stops asking while its own path has a queue. With one relay of `chaos-13000415` down and no roll call, the slowest alert took 2.3 s before and 2.2 s after, as the mean of 10 simulation seeds. A whole venue was not measured.
- **What is left:** Only the rare probes find the far relay while the prober's cell has a queue, or if the guard knows it by an address that the prober lacks. `shouldBridgeTwoPostsInTimeAlthoughTheProbersCellHasAQueue` expects that failure. Every guard must probe to find the one that reaches it, and on a full cell those probes would delay the alerts of its islands.
- **Tests:** `SplitLanTest.shouldBridgeTwoPostsInTimeThroughOneGuardOfACrowd` and `shouldSearchForAStoppedRelayWithoutLoadingTheOther`; `PartialRelayReachTest.shouldBridgeTwoPostsAlthoughTheProberReachesOnlyTheNearRelay`.
