# Feeds without viewers resumed before watched ones

- **Found by:** The review of recorded results (model-run), with `regressions/refused-feed-resumes`. Figures are simulated.
- **Symptom:** Command's join took over 1 s on 12 of 20 seeds, 2 s after an overload had ended.
- **Cause:** A suspended feed counted as watched while its previews had subscribers. Their forwarders keep asking for over 3 s after the last viewer has left, so those feeds resumed first and took the headroom.
- **Fix:** A refused viewer that leaves sends a routed request that says so. The source then ignores its previews, and announces that it is unwatched. Any remaining viewer answers that announcement with a probe.
- **Other attempts:** Ignoring the previews for 3 s only: the feeds resumed right afterwards, and the worst join was 3.1 s. [Earlier ones](../../design/media-misses.md#feeds-without-viewers-resume-first) changed the previews' credit.
- **Cost:** One routed packet for each neighborhood that leaves, and two floods if a viewer remains.
- **Test:** `RefusedViewerLeaveTest`. It takes the first three seeds on which the remaining viewer's feed is suspended. Over six seeds, 1 unwatched feed resumes, and 15 without the fix.
- **Open:** 4 of 20 seeds still take 1.2 to 1.9 s (`DeadlineKnownIssuesTest`). In the three that were traced, the path's headroom was still -0.06 to 0.04 when command asked, and a refused feed needs 0.08. The airtime was free by then, so this is the lag of the meters and not a physical limit.
