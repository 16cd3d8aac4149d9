# Responders were missing, not told, or wrongly listed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A dispatched guard also answered a second alert of the incident, which was cancelled. The wall no longer listed them, and offered them for another dispatch. | Only a guard's last answer counted, and its subject was closed. | An answer to an open record takes precedence. | `IncidentTableTest` |
| A guard who went without a dispatch was not told of a false alarm. Their row vanished silently. | Only orders announced their end. | A notice sounds, and stays until OK. | `IncidentTest` |
| A responder who raised an emergency read that they themselves were on the way. | Help to nearby emergencies included the holder's own answer. | It is left out. | `responses.test.js` |
