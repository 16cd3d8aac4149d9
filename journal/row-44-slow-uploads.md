# Routine footage waits on a busy channel (open)

- **Found by:** the audit (seeds 22, 31 and 32 of 0.4.0) and the soak test, both model-run.
- **Symptom:** A camera uploaded nothing for 17 minutes. Elsewhere 20 to 30 MB were pending after 180 s. Footage that waits is lost with its handheld.
- **Cause:** A hop drops every routine upload while its channel is 25% busy or more. In the test network, 2 s of footage do not arrive in 10 minutes at 30%. The slow uploads on idle links were not isolated.
- **Not fixed.** Two options were considered, and neither was built. Raising a waiting clip's class would let every guard's backlog displace live enhancement layers and emergency uploads. A minimum share at each hop changes the loss order, and needs the load sweeps.
- **Test:** `UploadPriorityTest.routineFootageIsUploadedWithinTenMinutesOnAModeratelyBusyChannel`, an expected failure.
