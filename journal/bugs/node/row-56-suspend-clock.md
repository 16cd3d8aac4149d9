# The device clock lost up to 20 ms of a suspend

- **Found by:** The work on [the node process](../../design/node-process.md), as a recorded limit.
- **Symptom:** Media could seem younger than it was.
- **Cause:** /proc/uptime has a resolution of 10 ms.
- **Fix:** `BootClock` calls `clock_gettime(CLOCK_BOOTTIME)`. No real suspend was tested.
- **Other attempts:** JNA's handle of libc bypassed preloaded clock libraries, so the symbol is looked up in the process.
- **Cost:** A JNA call for each reading, not measured.
- **Test:** `BootClockTest`. Its `countsSuspend` runs in a time namespace, and fails with CLOCK_MONOTONIC.
