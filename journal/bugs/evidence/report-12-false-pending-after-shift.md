# The event report lists pending footage of a guard who uploaded everything

- **Found by:** The independent test of the export fixes on real processes (model-run), case `shift_end.py`.
- **Symptom:** A guard uploaded every clip and switched off 50 s after the resolution. The report listed the device as one that may have more to upload.
- **Cause:** A regression from the fix of report-1. Only a backlog from 30 s after the incident, or 5 minutes of contact, cleared a device,
  and an idle device sends no backlog.
- **Fix:** The 5 minutes allow for offers in the lowest traffic class, but an emergency's sender offers its footage with priority. The report clears it
  after 40 s of contact beyond the incident's end, with no outage and no recorder's gap since its last backlog. A third recorder gets no offers, so it never does.
- **Not chosen:** Clearing a device by any backlog after the resolution fails if the camera stopped before it. A shorter timeout for
  all devices would hide routine footage whose offers got no airtime.
- **Cost:** The report does not warn of that sender's unreported routine footage from the 30 s after the resolution. An export has that margin, so it
  keeps its `pending` row. A spare and a routine alert's sender have no priority, and still need 5 minutes.
- **Tests:** `ExportCompletenessTest.reportOmitsAGuardWhoHadTimeToOfferAllEmergencyFootage`, and the control `reportListsAGuardWhoFellSilentSoonAfterTheResolution`.
