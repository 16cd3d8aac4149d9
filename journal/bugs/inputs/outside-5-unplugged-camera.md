# outside-5: an unplugged camera keeps the node from starting

**Found by:** independent test of unusual equipment (model-run).

**Symptom.** Every start exited with "cannot bind UDP", so the guard had no emergency button.

**Cause.** The gateway bound its sockets once, in the node's constructor.

**Fix.** `RtpSocket` retries each second, for inputs and outputs.

**Cost.** A mistyped address is a log line, and does not stop the start.

**Test.** `RtpGatewayTest.startsWithoutItsAddressAndBindsItLater`.
