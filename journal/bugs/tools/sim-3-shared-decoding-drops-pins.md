# A simulated screen dropped a pin list that a guard had decoded first (sim-3)

- **Found by** the random simulated venues of [relays-10](../lan/relays-10-sites-behind-a-relay.md) (model-run), in which 162 of 600 lost a pin.
- **Cause.** Simulated receivers share one decoded datagram. A guard has no handler for `PinList`, so it left the flood's payload undecoded, and a screen then dropped it as an unknown type. Node processes share nothing, and were not affected.
- **Fix.** `PayloadRegistry.findMessage` decodes a payload whose type the receiver knows.
- **Cost.** One map lookup for each payload of an unknown type.
- **Test.** `UnreachedRelayTest.shouldCarryPinsInABroadcastThatAGuardDecodesFirst`.
