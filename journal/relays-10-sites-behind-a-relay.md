# Pins did not cross a relay that joined two sites (relays-10, open)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** A screen behind a relay off the LAN lacked a pin after 45 s, although alerts and moves crossed.
- **Cause.** Pins cross sites only by flood. An isolated bridge returns no flood to a relay without a screen whose other bridge reaches one, even if that screen is at another site.
- **Attempts.** None yet.
- **Test.** `UnreachedRelayTest.shouldCarryPinsBetweenSitesThroughARelayWithoutAScreen`, an expected failure.
