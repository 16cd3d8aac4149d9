# An ambiguous `--from` or `--to` was guessed (period-1)

- **Found by** reading the source in the independent test of the operator's tools (model-run).
- **Symptom.** A local time in the hour that daylight saving repeats was taken as the first of the two, so an export could silently lack an hour.
- **Cause.** `LocalDateTime.atZone` resolves overlaps and gaps by itself.
- **Fix.** Such a time is refused, and the message names both offsets.
- **Cost.** In that hour the operator must type an offset.
- **Test.** `PeriodOptionsTest`.
