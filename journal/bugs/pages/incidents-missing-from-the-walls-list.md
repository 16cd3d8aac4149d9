# The wall took a partial list of incidents for the whole

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An incident that began before 50 other closed ones had no notes, owner or outcome once it was closed, and its export covered one alert. | `get_incidents` returns 50 closed incidents by default. | The wall requests 1,000 while a resolved alert is selected, during a search, and after "Show more". | `IncidentTest` |
| While the node reread its log, after a restart or an expiry, incidents fell apart into single alerts without owners. | The page ignored `current`. | A list that is not current only adds to the last one. | `incident-records.test.js` |
