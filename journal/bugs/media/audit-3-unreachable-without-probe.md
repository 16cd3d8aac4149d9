# A source that answers is reported unreachable

- **Found by:** The audit's `refusal_reason` check (model-run), in its shortage. A simulated copy of its network showed `unreachable` for up to 12 s while every request reached the source.
- **Cause:** A source that refuses nothing does not answer a request for a keyframe, so only a probe shows that it is reachable. A viewer probed only just after data had stopped. It never did if it had had no data, or when the refusal of a hop in between lapsed.
- **Fix:** A viewer probes before it reports `unreachable`, and every 2 s afterwards while it knows the stream. If the source answers and the channel is still jammed, `no_airtime` stays, and so do the previews.
- **Result** (simulated; ten feeds at 1.5 Mbps, 10 seeds): The time in `unreachable` fell from 292 to 52 s, periods of over 2 s from 33 to 3, and those of over 5 s from 11 to none. Long refusals without a preview were 36 of 530, and are 29 of 559, which is no clear gain.
- **Cost:** One routed probe and reply every 2 s for each neighborhood of viewers without data.
- **Test:** `CorridorRefusalTest.reportsNoConnectedSourceAsUnreachableInAShortage`.
