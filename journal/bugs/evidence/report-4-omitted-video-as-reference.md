# An incident has another holder's video that its timeline calls omitted

- **Found by:** The independent test of the operator's tools on real processes (model-run).
- **Symptom:** A camera stayed on through a handover. The next holder's incident had an `omitted` row for the first holder's 15 s,
  and a file with all 223 frames of them.
- **Cause:** A file starts at the keyframe that its first selected frame needs, whoever captured it. The node requests a keyframe
  only on the next holder's first frame, so that frame depends on the previous holder's. The tests of export-4 changed holder only at keyframes.
- **Fix:** An incident's video is split at every frame that it excludes, and resumes at the next keyframe. The frames between get their own `omitted` row.
- **Cost:** The author's frames from a handover to the next keyframe need `--device`: about one with the page, and up to a keyframe
  interval with a camera that ignores requests.
- **Test:** `EvidenceAttributionTest.incidentHasNoOtherHoldersFramesAsReferencesOfItsOwn`.
