# The report gave an emergency another guard's picture

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`report-next-holder`, `report-spare-variants`).

**Symptom.** An emergency was "shown" with the video of its handheld's next holder, which the export omits. It had "no camera seen" beside its guard's video if the spare's previous holder had filmed, or the first handheld's next holder raised an emergency.

**Cause.** The report selected one device for the whole incident, by its first picture, and ended an incident at the device's next emergency.

**Fix.** Pictures, waits and footage count within the author's periods on each device. Only the author's next emergency ends one that has a staff ID. Freezes are still those of the first picture's device.

**Test.** `IncidentPictureTest`.
