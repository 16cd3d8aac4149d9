# No test bounded a starved chain's requests

- **Found by:** The review of recorded results (model-run).
- **Symptom:** `TransportFixture` got three bystanders when four of its tests failed, so no test had a starved viewer on a thin chain.
- **Cause:** Those four test rules for a crowd, and a chain has its own: it repairs sooner, and retries every 110 ms while the feed is under 1 s old. The bystanders are their precondition.
- **Fix:** A test without bystanders has the crowd's bound of 7 to 100 requests in 10 s, and at most 30 in the first second. The product did not change.
- **Result:** A chain sends 22 requests in the first second and then 93 or 94 in each 10 s. A crowd sends 20, and then 94 or 95. The first guess, one request in 900 ms, was wrong for both: while the next hop is silent, the backoff follows the route's unanswered requests, which restart at each change of next hop.
- **Test:** `RequesterTest.starvedViewerOnAThinChainBacksOffButNeverGivesUp`.
