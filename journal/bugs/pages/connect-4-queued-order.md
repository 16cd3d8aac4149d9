# A queued order went to the next holder

- **Found by** the independent test of the connectors (`queued-order-changes-person`).
- **Symptom.** An order that waited in a paused node's socket addressed whoever had signed in meanwhile.
- **Cause.** The draft had only device IDs, and the node bound their holders when it accepted it.
- **Fix.** The draft names the `staff_ids` that the operator saw, and the node binds those people, so the order follows them as one accepted at once does.
  Refusing a changed holder was rejected: the order would wait for the operator, although its recipient is known.
- **Cost.** An order to a person who has left the staff list is refused. A client without `staff_ids` gets the present holders, as before.
- **Test.** `WallDispatchTest.shouldAddressAQueuedOrderToThePersonThatTheOperatorChose`.
