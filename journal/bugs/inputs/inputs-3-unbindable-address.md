# inputs-3: one address that cannot be bound closes a relay's uplink

**Found by:** independent test of unusual equipment (model-run), with a management interface in a VRF.

**Symptom.** No guard reached the relay, and `/health` was healthy because the LAN was up.

**Cause.** A relay binds its port on every local address, so that it can answer from the one that a guard used. `UplinkLink` closed all sockets if one `bind` failed.

**Fix.** Each address binds on its own, and a missing one is retried every second. The link fails only if none binds. `status` lists the errors as `bind_errors`,
`/health` has `address_unbound`, `doctor` fails, and the log has one line for each change.

**Rejected.** Ignoring the address silently, since the wildcard socket may still receive its packets: the replies could leave from another address, which a NAT drops.
Reporting a radio's or LAN's unbound further subnet in the same way: a point-to-point address never has a broadcast address, so the node would be unhealthy for good. That case keeps its log line.

**Cost.** A relay with an address in a VRF is unhealthy although it serves guards. `uplink_interface` restricts it to one interface.

**Tests.** `UplinkLinkTest`, `DoctorCommandTest.failsAnUnboundAddressAsHealthDoes`.
