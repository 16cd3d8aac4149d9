# A dispatch order gave the distance to the command screen

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `dispatch-distance`.
- **Symptom.** An order to go to a report from 2 minutes earlier, 200 m away, said "about 1 m".
- **Cause.** The handheld discarded the order's position as stale, and fell back to its sender's post.
- **Fix.** An order's position counts at any age.
- **Test.** `WallDispatchTest.shouldGiveTheDistanceToAnOrdersDestinationAtAnyAge`.
