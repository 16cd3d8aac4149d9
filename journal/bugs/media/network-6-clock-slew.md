# One NTP slew silenced a device

- **Found by:** The independent test of the network (model-run), case `clock-slew`.
- **Symptom:** No speech or video long after a slew of 0.5 s.
- **Cause:** Clock bounds kept their maximum, so every chunk seemed to come from the future.
- **Fix:** `NeighborClock` and `SourceClock` lower a bound that a new sample contradicts.
- **Other attempts:** CLOCK_MONOTONIC_RAW was rejected, because local clients share the slewed clock. After the fix the reproduction still gave 0.64 of speech. The first guess, kernel timestamps, was wrong: its preloaded library left the deadlines of `pthread_cond_timedwait` unslewed, so each short park took 0.5 s. With that corrected, speech is 0.99 (0.00 before the fix). Video was 0.61 to 0.94, and 0.97 once the wall clock also agreed with the kernel's timestamps; one run each.
- **Cost:** During a slew an age can be too low by up to the path's delay.
- **Test:** `MediaRecoveryTest.shouldDeliverMediaAfterAClockSlew`.
