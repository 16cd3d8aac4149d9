# clients-7: waiting counts towards the talk time limit

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** A guard who had spoken for 1 s and was then preempted for 62 s got `time_limit`, and never the free floor.

**Cause.** `Talker` set an absolute deadline at the first grant.

**Fix.** The deadline pauses whenever the floor is lost, also by a stall of the node.

**Cost.** A stuck button's 60 s can be spread over a longer time.

**Test.** `SeveralTalkersTest.countsOnlyTimeWithTheFloorTowardsTheLimit`.
