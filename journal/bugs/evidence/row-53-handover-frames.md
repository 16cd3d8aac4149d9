# Frames of a handover, and silent unnamed devices

- **Found by:** The review of the documented limits (model-run).
- **Symptom:** Frames until a keyframe were credited to the previous holder, and an unnamed silent device left no row.
- **Cause:** Files split only at keyframes, and rows named only files.
- **Fix:** A `handover` row names the holder of those frames, which cannot be decoded in a file of their own. A period's export lists every device that fell silent in it.
- **Cost:** More rows.
- **Test:** `EvidenceAttributionTest` and `ExportCompletenessTest`.
