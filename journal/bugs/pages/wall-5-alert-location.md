# Orders and rows named the wrong location

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** An order named the assigned zone, 44 m from the guard, and the row kept an old level.
- **Cause.** They used `sender_zone` and the position at creation. Only every third report had a position.
- **Fix.** All views use the latest position, and call the zone "assigned" when the position is nearer to another. During an emergency every report has the position. A fixed 15 m radius around the post was tried first, and disowned positions inside a large zone.
- **Test.** `WallDispatchTest.shouldNameTheLatestReportedLocation`, `PresenceServiceTest`.
