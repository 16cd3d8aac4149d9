# A hidden alert answered a new request (foreign-1)

- **Found by** the independent test of [core-17's fix](core-17-data-of-another-owner.md) on node processes (model-run).
- **Symptom.** In a directory that an earlier release had run in two venues, an emergency with the first venue's `request_id` and text was answered `delivered`, and shown nowhere.
- **Cause.** The table of request IDs was restored from hidden records too.
- **Fix.** It skips them.
- **Cost.** None.
- **Test.** `ForeignRecordsTest.submitsANewAlertUnderARequestIdOfAnotherVenue`.
