# outside-17: Arabic-Indic digits in generated configuration

**Found by:** independent test of unusual environments (model-run).

**Symptom.** Under ar_QA, `venue enroll` wrote a prefix length, and `radio setup` a frequency, in digits that no tool reads.

**Cause.** `%d` follows the default locale.

**Fix.** The command sets the root locale once, which covers every format call.

**Cost.** None.

**Test.** `ReleaseArchiveIT.writesAsciiDigitsInEveryLocale`.
