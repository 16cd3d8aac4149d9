# The map caption went stale

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** It said "in contact" of a guard who had been silent for 31 s.
- **Cause.** Only pointer movement wrote it.
- **Fix.** Each render writes it.
- **Test.** `WallFaultTest.shouldUpdateTheMapCaptionUnderARestingPointer`.
