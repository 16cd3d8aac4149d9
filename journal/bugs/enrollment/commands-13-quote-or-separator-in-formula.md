# A text formula with a quotation mark or a separator gives a wrong name or talkgroup

- **Found by:** The independent test of the fixes to the operator's tools on real processes (model-run), case `csv.sh`.
- **Symptom:** `="Sean ""Mac"" Ng"` was imported literally. An unquoted `="Ng, Al"` before an empty last column made the name `="Ng` and the talkgroup `Al"`. A row labeled `="Total"` became a person.
- **Cause:** The formula's pattern allowed no doubled quotation mark, the CSV parser splits an unquoted cell at each separator, and the check for totals read the raw cells.
- **Fix:** One function decodes a cell for all readers. A row with an unclosed formula in any column is refused, because its later cells have shifted.
- **Cost:** A note that starts with `="` and never closes it is refused too.
- **Tests:** `VenueCommandTest.readsADoubledQuotationMarkInAFormula`, `rejectsAFormulaThatASeparatorSplits` and `rejectsATotalRowWhicheverColumnHasItsLabel`.
- **Remainder, fixed:** A second independent test (model-run) imported `="O"Brien, Al"` as a wrong name and talkgroup. It is now refused too (`rejectsASplitFormulaWithAnUndoubledQuotationMark`).
  A rule for that case alone missed `="Robert "Bob" Smith, Jr"`, so every cell that starts with `="` and is not one text formula is refused.
