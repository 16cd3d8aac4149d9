# The report and the export overlooked the picture of a spare

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`report-follows-guard`).

**Symptom.** A guard raised an emergency, took a spare and filmed. The report said "no camera seen", and the export had a gap row "no video or voice of this emergency" beside that video.

**Cause.** Both looked only at the sender's device.

**Fix.** Both count the author's media on other devices. In the report, an unresolved emergency also ends at its author's next one on any device. The report does this only for emergencies, because each search reads every device's holders.

**Test.** `EvidenceAttributionTest.emergencyHasThePictureOfItsAuthorsSpare`.
