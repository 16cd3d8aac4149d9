# A queued order goes to the next holder (open)

- **Found by** the independent test of the connectors (`queued-order-changes-person`).
- **Symptom.** An order that waited in a paused node's socket addressed whoever had signed in meanwhile.
- **Cause.** The draft has only device IDs, and the node binds their holders when it accepts it.
- **Fix.** Not attempted. `submit_alert` needs the expected staff IDs, because the page cannot recall a request from the socket.
- **Test.** `WallDispatchTest.shouldAddressAQueuedOrderToThePersonThatTheOperatorChose`, an expected failure.
