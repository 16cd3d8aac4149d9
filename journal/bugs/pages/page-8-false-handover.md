# page-8: the signed timeline recorded a handover that did not happen

**Symptom.** A guard who was moved to another zone while filming got a `handover` row, two video files and two voice files.

**Cause.** The export compared whole `Identity` values in five places, and an identity has the holder's zone.

**Fix.** `Frame.hasSameHolder` compares staff IDs, and all five use it. A file's row has the zone at its start. Splitting the file at
the move, without the row, was rejected: it cuts a sentence and a picture for an event that does not concern custody. The recording
is unchanged, so an export of an older one is right too.

**Test.** `EvidenceAttributionTest.moveToAnotherZoneIsNoHandover`.
