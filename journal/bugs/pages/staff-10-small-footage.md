# Small footage awaiting upload was not shown

- **Found by:** The independent test of the pages (model-run).
- **Symptom:** 13 kB and 391 kB waited without a notice.
- **Cause:** A size threshold kept the notice from flashing with each radio call.
- **Fix:** Any amount is shown without a working recorder, or 6 s after it last grew.
- **Cost:** None.
- **Test:** `footage-status.test.js`.
