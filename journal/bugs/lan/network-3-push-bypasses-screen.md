# A screen off the LAN got no media from distant guards

- **Found by:** The independent test of the network (model-run), case `push-bypasses-screen`.
- **Symptom:** 0.00 of speech and video, while pings worked.
- **Cause:** Site announcements cross only bridges, and there was none, so the screen relied on push.
- **Fix:** [network-2's bridge](network-2-screen-off-lan.md) carries them.
- **Cost:** None.
- **Test:** `SplitCommandMediaTest.shouldServeAScreenOffTheLanWhileAnUplinkIsCheaper`.
