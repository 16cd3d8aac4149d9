# A moved holder took a screen out of a talkgroup (assignment-10)

**Found by** an independent test of the core (model-run), on node processes.

**Symptom.** A supervisor was moved from north to south, and then signed in on a screen that has both. The screen's default listener got none of 100 frames of north, and no refusal.

**Cause.** The sign-in brought the move along. `Directory` kept a screen's talkgroups when it applied the holder's, but not when it applied the move.

**Fix.** Both steps use one rule. The move still gives the holder's zone, and goes on to their next handheld.

**Cost.** None.

**Test.** `StaffServiceTest.keepsTheTalkgroupsOfAScreenWhoseHolderWasMoved`.
