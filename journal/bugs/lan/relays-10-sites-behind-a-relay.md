# Pins did not cross a relay that joined two sites (relays-10, partly open)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** A screen behind a relay off the LAN lacked a pin after 45 s, although alerts and moves crossed.
- **Cause.** Pins cross sites only by flood. An isolated bridge returned no flood to a relay without a screen whose other bridge reached one, even if that screen was at another site.
- **Fix.** A bridge tells such a relay which site it reaches. If two differ, the relay says so, and its isolated bridges count as joining two sites.
- **Result.** Both of the tester's cases pass on node processes. Of 600 random simulated venues with a split LAN, 5 lost a pin before, and 1 does now.
- **Cost.** 2 bytes in a bridge's probe, while its relay has no screen and its site lacks one. Returned floods were not measured on a choked cell.
- **Still open.** That one venue: the island reaches its two relays through two different guards, and the guard on the relay without a screen does not know its island's site. [Storing pins as assignments](../../design/pins-as-assignments.md) fixes it, but is not merged.
- **Rejected (not built).** Returning floods whenever the selected site lacks a screen would also load the cell while a screen is merely switched off.
- **Wrong lead.** At first 162 venues lost a pin. Simulated receivers share one decoded datagram, so a screen gets no pin list that a guard or relay has decoded first. The figures above are with that cache disabled; node processes have none.
- **Tests.** `UnreachedRelayTest.shouldCarryPinsBetweenSitesThroughARelayWithoutAScreen`; `shouldCarryPinsBetweenSitesThroughTwoBridgesAndARelayWithoutAScreen` is the expected failure.
