# Command seemed unreachable over an intact path

- **Found by:** The independent test of the network (model-run), case `two-command-posts`.
- **Symptom:** `command_reachable` was false for up to 3.5 s after the older post stopped.
- **Cause:** One maximum covered two posts' unrelated counters.
- **Fix:** A tick names its site, and `CommandTicks` keeps a counter for each.
- **Other attempts:** Accepting any lower tick that advances was rejected: a slower path from a dead post looks the same.
- **Cost:** 2 bytes in each beacon while an enrolled screen is off the LAN.
- **Test:** `SplitCommandMediaTest.shouldKeepTheMeshPathWhenThePostWithTheHigherCounterStops`.
