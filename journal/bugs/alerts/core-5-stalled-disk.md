# A stalled disk held routine alerts and reported nothing

**Found by:** independent test of durable state (model-run).

**Symptom:** With a hanging fsync, a resolution and a medical alert never left, and `disk_error` was null (`stalled-disk-holds-alert`).

**Cause:** Only urgent records had a timeout, and only completed failures set the error.

**Fix:** A write counts as failed after 1.5 s, and `DiskHealth` reports an operation that takes over 1 s. A first threshold of 2 s failed
the case: the alert was saved before the error showed.

**Cost:** A write of over 1 s makes `/health` 503 while it lasts.

**Tests:** `DiskFaultTest.savesARoutineAlertOnAScreenWhileItsWriteStalls`, `StorageFaultTest.stallIsAnErrorWhileItLasts`.
