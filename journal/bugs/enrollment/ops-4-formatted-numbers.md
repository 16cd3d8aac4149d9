# ops-4: Formatted numbers became other codes and people

- **Found by:** The independent check of the operator's tools (model-run), on node processes, case `formatted-numbers`.
- **Symptom:** The codes 204,816.00 (Excel's Comma Style) and 2,04,816 replaced 204816. Staff IDs such as 1,041 replaced every person, with new generated codes.
- **Cause:** The check for thousands separators knew only groups of three digits without decimals, and skipped staff IDs.
- **Fix:** It covers zero decimals and Indian grouping. A staff ID is refused only if the previous list had it without separators, because national IDs such as 12.345.678 have their own.
- **Cost:** None.
- **Test:** `VenueCommandTest.refusesFormattedCodesAndStaffIdsThatGainedASeparator`.
