# Open: screens get no media from a guard whose only relay is off the LAN

- **Found by:** The recorded load (model-run), seed 5, after the fix of [network-2](network-2-screen-off-lan.md).
- **Symptom:** Alerts and pings cross the bridges, but speech and video do not.
- **Cause:** The guard has no gradient to push along, and the screens rely on push.
- **Fix:** None yet. The source should announce that it cannot push, so that screens join that stream's tree.
- **Other attempts:** Not built: treating command as split, which would take push from the whole venue.
- **Cost:** None.
- **Test:** `SplitCommandMediaTest.shouldServeScreensWithTheMediaOfALoneGuardWhoseOnlyRelayIsOffTheLan`, expected to fail.
