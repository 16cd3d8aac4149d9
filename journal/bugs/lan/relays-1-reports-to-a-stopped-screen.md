# A guard without a gradient reported to a stopped screen

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `dead-screen`.
- **Symptom:** Behind a relay that was off the LAN, a guard went out of contact once the lowest screen stopped, although it answered pings.
- **Cause:** Its [routed reports](lan-2-roll-call-relay-off-lan.md) went to the lowest screen with a route, and a route outlives its destination by up to 240 s.
- **Fix:** The first node with a gradient takes a routed report over. Reports go to the nearest screen, and to one other in rotation, in case the nearest was a post of its own.
- **Cost:** Two packets instead of one, every 6 s from each such device.
- **Test:** `PresenceServiceTest.shouldShowAGuardWithoutAGradientAfterOtherScreensStop`.
