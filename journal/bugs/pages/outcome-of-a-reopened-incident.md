# A later emergency inherited an earlier outcome

**Symptom.** An incident was closed as "Pressed by accident". A real emergency at that position reopened it, and was resolved without a text. The wall, `get_incidents` and
the event report then gave "Pressed by accident" as its outcome.

**Cause.** The last outcome counted, whatever joined the incident afterwards.

**Options.** Comparing the outcome's time with the alerts' mixes two clocks, and misses an older emergency that arrives from a partition. Raising the revision above the alerts'
times lets one guard's wrong clock into every later revision.

**Fix.** The screen stores the incident's number of alerts with the outcome. With more alerts than that, the outcome is listed as a note. This needs no clock, and covers merges.
It misses a split that is followed by as many new alerts.

**Tests.** `IncidentServiceTest.turnsAnOutcomeIntoANoteWhenAnEmergencyReopensItsIncident`, and the partition in `IncidentTest`.
