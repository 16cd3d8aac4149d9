# Screens got no media from a guard whose only relay is off the LAN

- **Found by:** The recorded load (model-run), seed 5, after the fix of [network-2](network-2-screen-off-lan.md).
- **Symptom:** Alerts and pings cross the bridges, but speech and video do not.
- **Cause:** The guard has no gradient to push along, and the screens rely on push.
- **Fix:** A source without a path announces that it is cut off, and the screens join the tree of that stream.
- **Other attempts:** Not built: treating command as split, which would take push from the whole venue.
- **Cost:** One flood when a watched camera loses or regains its path.
- **Test:** `SplitCommandMediaTest.shouldServeScreensWithTheMediaOfALoneGuardWhoseOnlyRelayIsOffTheLan`.
