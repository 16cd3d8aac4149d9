# The later pin lost when two screens had an old date

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`pins-two-old-screens`).

**Symptom.** Two screens with an old date were cut off together. Their pin lost to an earlier unpin of a third.

**Cause.** Pins were dated again only at the first reading of command's time, which came from the other slow screen.

**Fix.** Every advance corrects the changes of the last 10 minutes that no other has replaced, as for assignments. [holder-3](holder-3-fast-screen-revives-pin.md) narrows that.

**Test.** `PinsTest.laterChangeWinsWhenTwoScreensWithAnOldDateWereCutOffTogether`.
