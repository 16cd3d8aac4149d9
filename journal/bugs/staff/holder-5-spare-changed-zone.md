# A guard without a zone lost a move on a spare that had changed zone

Found by the independent check of the fixes to sign-ins, moves and pins (model-run), on node processes (`zoneless-rezoned-spare`).

**Symptom.** Command moved a person whose staff row has no zone. The roster then gave an unused spare another zone, and on that spare the person had no move.

**Cause.** The spare's zone version exceeded the roster version of the move, which means that the move has lapsed.

**Fix.** A sign-in carries the move with the roster version at which it was still in force.

**Test.** `ConcurrentRequestsTest.carriesTheMoveOfAPersonWithoutAZoneToASpareThatChangedZoneSince`.
