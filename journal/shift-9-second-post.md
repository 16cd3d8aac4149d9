# The report lists connected guards as out of contact

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`second-post-outage`).

**Symptom.** A guard walked towards a screen that had only a radio. It answered every ping of the recorder, whose report listed an outage. `fleet` passed on neither screen.

**Cause.** Roll call goes only to the nearest command post.

**Fix.** Open. Posts would have to forward their roll call to each other over the radio, which needs a route to each post and an airtime budget.

**Test.** The expected failure `PresenceServiceTest.shouldKeepGuardsInContactThatAreNearerToAnotherCommandPost`.
