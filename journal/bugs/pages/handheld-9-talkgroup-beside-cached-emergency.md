# A private talkgroup reverted to the emergency channel after a reload (handheld-9)

- **Found by** an independent test of the pages (model-run), on node processes.
- **Symptom.** A guard with an open emergency reloaded the page while the node was down, and chose a private talkgroup. When the node returned, the button went back to the emergency's channel, and a non-member heard 141 frames.
- **Cause.** A choice overrides the emergencies that the page knows at that time. The talk panel took them from the log and the outbox, and this one was only in `EmergencyCache`.
- **Fix.** Both panels share the cache, so a choice overrides every emergency that the page shows. The non-member hears 0 frames.
- **Rejected.** Comparing the choice's time with the emergency's would depend on the wall clock.
- **Cost.** None.
- **Test.** `SpeechDestinationTest.shouldKeepAPrivateTalkgroupThatIsChosenWhileAnEmergencyIsOnlyCached`.
