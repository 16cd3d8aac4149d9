# inputs-11: a multicast input receives nothing

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Cause.** The socket bound the group's address, and never joined it.

**Fix.** It joins on the interface of the route to each of `rtp_senders`, and checks those routes every second, because a camera that is plugged in again has a new interface. Without a route, `doctor` fails.

**Rejected.** Joining on every interface, which would ask for the stream on the radio and the cell too.

**Test.** `SocketGroupTest.joinsAMulticastGroupOnTheInterfaceOfItsSender`.
