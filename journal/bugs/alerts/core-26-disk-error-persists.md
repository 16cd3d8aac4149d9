# `disk_error` outlasted the fault

**Found by:** independent test of durable state (model-run).

**Symptom:** `/health` stayed 503 after space was freed (`disk-error-persists`).

**Cause:** Only a later append cleared the error.

**Fix:** An idle storage thread repeats its write check every 1.5 s while it has an error.

**Cost:** One small write for each check.

**Tests:** `StorageFaultTest.writeErrorEndsWithoutAnotherWriteOfTheProtocol`.
