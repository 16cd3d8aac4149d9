# A roll call through a shared choked cell took over 5 s (open)

- **Found by:** The fault seed 13000415 (model-run). It was not repeated on node processes.
- **Symptom:** 100 devices send an alert within 2.6 s, and some alerts take 5 to 8 s. Most seeds of `chaos-13000415` fail, before the changes to bridges (5 of 6) and after them (7 of 8).
- **Cause:** Groups along a single file share a cell of 268 kbps, as in [row 1](row-1-alert-deadline.md). Of four seeds, none fails with 100 times that rate. Four fail with 2% radio loss instead of 28%, four without suspensions, three without media, and one without the roll call.
- **Fix:** None was tried. What fills the cell has not been traced.
- **Test:** `AlertDeadlineKnownIssuesTest`, as an expected failure.
