# doctor passed a revoked device

- **Found by** an independent test of the operator's tools (model-run).
- **Symptom.** It exited 0 while /health failed.
- **Cause.** It read only the bundle and some status fields.
- **Fix.** It reads the stored updates and every field that fails /health, and compares the running node with the bundle.
- **Cost.** None.
- **Test.** `DoctorCommandTest.failsARevokedDeviceWhetherOrNotItsNodeRuns`.
