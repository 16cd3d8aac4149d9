# Speech for a private talkgroup went to a public one

- **Found by:** The independent test of the pages in Chromium against node processes (model-run).
- **Symptom:** A declined call, a move or a reload (wall-10) reset the selector to the zone.
- **Cause:** The `select` element was the only record of the choice.
- **Fix:** Both pages keep it in `TalkgroupChoice`. A group that is lost or becomes public stays selected, and speech is refused.
- **Test:** `SpeechDestinationTest.shouldKeepTheWallsPrivateTalkgroupAndRefuseItOnceItIsPublic`.
