# An island's confirmations did not pass a relay that is off the LAN (island-1)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** Only the island's bridge confirmed an order, and the other members' alerts stayed `saved` although the screen showed them.
- **Cause.** `PeerSelector` listed no route to a screen unless the node had a gradient or was a bridge. A relay without a screen offers no gradient,
  but `command_reachable` already allowed for its mesh bridge.
- **Fix.** Both use `MeshNode.isCommandReachable`. The other reader of the gradient, `ReportRouter`, has its own fallback.
- **Cost.** Those members send their confirmations and delivery queries over the cell, as they do with the LAN.
- **Test.** `IslandWithoutLanTest.shouldDeliverEveryMembersConfirmationThroughAMeshBridge`.
