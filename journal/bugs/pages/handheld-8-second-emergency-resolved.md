# Resolving a second emergency made private speech public (handheld-8)

- **Found by** the independent test of the pages, in Chromium against node processes (model-run).
- **Symptom.** A guard with two open emergencies chose a private talkgroup. Command resolved the newer one, and the talk button went back to the public emergency channel.
- **Cause.** The page remembered only the newest emergency as deselected, so the older one then counted as new.
- **Fix.** It remembers all that were open. Only an emergency that is raised afterwards selects the channel.
- **Cost.** None.
- **Test.** `SpeechDestinationTest.shouldKeepAPrivateTalkgroupWhenTheNewerOfTwoEmergenciesIsResolved`.
- **Second cause,** found by the independent test of this fix. An emergency that waited in the page for a stopped node had no ID yet, and later counted as new.
  The page now remembers request IDs. `shouldKeepAPrivateTalkgroupThatIsChosenWhileAnEmergencyIsUnsent` tests it.
