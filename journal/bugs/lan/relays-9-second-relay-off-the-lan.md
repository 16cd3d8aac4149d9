# An isolated bridge served only one of two relays off the LAN (relays-9)

- **Found by** the independent test of the core on node processes (model-run), with three relays.
- **Symptom.** A guard that reached only the second of those relays exchanged no alert with command in 45 s.
- **Cause.** An isolated bridge served its selected relay, one spare in list order, and the relays with a screen.
- **Fix.** That of [relays-7](relays-7-member-reaches-another-relay.md): a bridge also serves each relay that its selected relay's LAN lacks. The tester's case passes on node processes.
- **Test.** `UnreachedRelayTest.shouldServeEachOfTwoRelaysThatAreOffTheLan`.
