# commands-4: `fleet` says READY from old health

**Found by:** independent test of the operator's commands (model-run).

**Symptom.** After a screen's outage, `fleet` passed a guard whose disk had been full for up to 122 s.

**Cause.** It accepted health that was 200 s old, against the documented minute, and the battery file was read every 30 s.

**Fix.** The limit is 66 s, the longest period of ten reports. Health goes in two consecutive reports, so that one lost report does not fail the check, and the battery is read every 5 s.

**Cost.** About 12 bytes a minute from each device. Two lost reports in a row give `awaiting_health` for up to a minute.

**Test.** The `health_age_ms` row of `FleetCommandTest`.
