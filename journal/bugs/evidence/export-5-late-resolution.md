# An earlier day's incident has the next day's video

- **Found by:** The independent check of the fixes to exports (model-run), case `next-event-alert`.
- **Symptom:** The export ran until its resolution reached a new recorder, 25 h late.
- **Cause:** An unmeasured resolution counts at its arrival.
- **Fix:** An export asks the sender of a delayed resolution for a clock report (export-6). That dates the resolution, or bounds it by its sender's restart. Trusting the sender's clock alone was rejected, because a step of that clock would cut evidence.
- **Second fix:** The alert's sender offers a clip as routine only if it had no open emergency during the capture. So its first routine clip after the alert bounds the resolution, without the resolver. Media after that clip or the arrival, and over 30 s after the resolver's own time, gets an `omitted` row. A clip that an export awaited had the same flags as emergency footage, and now has only the one for priority. Both sources must agree, because a sender that lost its disk also offers routine clips.
- **Measured:** On node processes, with the recorder down for the incident and the resolver stopped, the export had all 149 later frames before, and has none now. The emergency's own video is whole.
- **Rejected:** A bound by routine footage for every resolution. A prompt resolution from a slow clock would lose its margin, so an outage or that footage must show a delay.
- **Cost:** An export waits up to 6 s for an unreachable resolver. If that resolver's clock is also slow, the export can omit the margin and up to 1.5 s before it, which `--to` restores.
- **Open:** Footage that the sender captured before the resolution had reached either it or the recorder, while the resolver stays unreachable. No fix exists: a resolution that was made later, by a clock that is slow by the difference, leaves the same bytes on every reachable device, and then this footage is the emergency's own.
- **Test:** `EvidenceDatingTest.incidentOfAnEarlierDayHasNoVideoOfTheDayOfItsArrival`. Its recording gained the resolver's report. `incidentOfAnEarlierDayHasNoLaterVideoIfItsResolverIsUnreachable` and `DelayedResolutionTest` cover the second fix, and `omitsFootageOfASenderThatLackedTheResolution` is the expected failure.
