# A restart ended a sign-in that awaited its renewal

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`renewal-after-restart`).

**Symptom.** A guard signed in on a handheld with an old list. A removal and a restoration came from a guard without command's time. After a restart the holder was signed out.

**Cause.** The fix of shift-5 kept the holder's staff ID only in memory, and the new roster no longer tells whose the code was.

**Fix.** While the renewal awaits command's time, an empty file names the listing that is the same person's. Without the file, or with only the removal on disk, a restart signs the holder out.

**Test.** `ConcurrentRequestsTest.renewsOnlyTheSamePersonAfterARestartBetweenTheListsAndCommandsTime`.
