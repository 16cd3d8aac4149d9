# archive-7: A staff ID that lost its separator replaced the person

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `staff-numbers`.
- **Symptom:** After a list with 2,042, one with 2042 or 2,042.00 replaced that person and their generated code, as 1041.000 did after 1041. The code 204816.000 became another code.
- **Cause:** The check knew only IDs that gained a separator, and at most two decimals.
- **Fix:** An ID is refused if it has the digits of one that the list removes. A code's zero decimals are dropped.
- **Cost:** To change such an ID on purpose, publish a list without it first.
- **Test:** `VenueCommandTest.refusesAStaffIdWhoseSeparatorsChanged`.
