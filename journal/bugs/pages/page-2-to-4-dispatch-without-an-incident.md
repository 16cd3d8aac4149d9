# page-2 to page-4: a dispatch had no link to its alert

**Symptoms.** "Order nearest" chose guards who were already sent (page-2). A dispatch could be sent after a false alarm, stayed open, and was missing from the
export (page-3). An ended order vanished under "0 open" while a cut-off guard still had it (page-4).

**Cause.** Only its text tied an order to an alert. An order's end counted as delivered once any other device had it.

**Fix.** A dispatch names its alert, and belongs to its [incident](../../design/incidents.md). An ended order stays listed with the guards who have made no report since.
That list leaves out guards who were lost before the order and never confirmed it: among 2,400 there always are some, and no order would ever leave the wall.
A report after the end is evidence of contact, not a receipt, so the wall says "may still have it" and never "received".

**Tests.** `IncidentTest`, `IncidentServiceTest`, `IncidentEvidenceTest` and `pending-ends.test.js`.
