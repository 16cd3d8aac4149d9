# commands-5: a truncated class-data archive crashes every start

**Found by:** independent test of the operator's commands (model-run).

**Symptom.** The JVM aborted with SIGBUS, and nothing removed the file.

**Cause.** The JVM's own checksum reads the mapping past the end of the file.

**Fix.** The launcher stores the archive's size, and builds the archive again if it differs.

**Cost.** One `stat` at each start.

**Test.** `ReleaseArchiveIT.runsAnEnrolledNodeUntilItIsTerminated`.
