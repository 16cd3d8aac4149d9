# Dispatch skipped the nearest guards

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** Without positions, a guard at 33 m was sent, and one at 14 m was not.
- **Cause.** `NearestGuards` ranked by hops in the link state, which has only backbone links.
- **Fix.** The distance by post ranks, limited to what the hop count makes plausible. Cost: a guard who has left the post is noticed only outside those bounds.
- **Test.** `NearestGuardsTest`, `WallDispatchTest.shouldRankByPostAndOmitAnAbandonedHandheld`.
