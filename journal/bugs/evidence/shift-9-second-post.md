# The report lists connected guards as out of contact

Found by the independent test of shifts and the operator's tools (model-run), on node processes (`second-post-outage`).

**Symptom.** A guard walked towards a screen that had only a radio. It answered every ping of the recorder, whose report listed an outage. `fleet` passed on neither screen.

**Cause.** Roll call goes only to the nearest command post.

**Fix.** While command is split, the lowest screen of each site floods the reports that it receives (`SiteReporter`). Routing them to each site was rejected: 60 screens without a LAN would need 3,540 routes.

**Cost.** Only while command is split: floods of about 2 kB a second for 2,400 devices (calculated), and 2 s more until the other site has a report.

**Test.** `PresenceServiceTest.shouldKeepGuardsInContactThatAreNearerToAnotherCommandPost`.
