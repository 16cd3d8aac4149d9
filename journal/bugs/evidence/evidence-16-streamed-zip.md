# A streamed ZIP file failed verification

- **Found by:** The independent test of recordings and exports (model-run), case `verify-streamed-zip`.
- **Symptom:** An unchanged export exited with 1.
- **Cause:** `ZipInputStream` cannot read a stored entry with a data descriptor.
- **Fix:** The local entries are walked with the directory's sizes. Skipping the check would let a hidden entry pass, and searching for the descriptor's signature fails on media that contains it.
- **Cost:** None.
- **Test:** `ExportVerificationTest.zipThatWasWrittenToAPipeVerifies`.
