# A quoted note was refused as ditto marks

- **Found by** an independent test of the venue fixes (model-run), case `multiline-note`.
- **Symptom.** A list was refused if a cell had a separator, and began and ended with a line break.
- **Cause.** The check for ditto marks looked only at the cell's first and last characters.
- **Fix.** Such a cell is refused only if its row is longer than the header, as ditto marks in the last and the first column make it.
  Counting separators alone was rejected, because a note can have as many as a row.
- **Test.** `VenueCommandTest.distinguishesNotesWithLineBreaksFromDittoMarks`.
