# commands-1 = clients-4 = outside-13: `alert` destroys non-ASCII text

**Found by:** independent test of the operator's commands (model-run).

**Symptom.** Under cron or in a container, command got U+FFFD for every non-ASCII byte, and the command reported success.

**Cause.** The JVM decodes arguments by the locale, which `-Dfile.encoding` does not affect.

**Fix.** The launcher sets `LC_ALL=C.UTF-8`, and every command refuses a text argument that did not decode.

**Cost.** Non-ASCII text from a terminal that is not UTF-8 is refused.

**Test.** `ReleaseArchiveIT.readsArgumentsAsUtf8InEveryLocaleAndRefusesOtherBytes`.
