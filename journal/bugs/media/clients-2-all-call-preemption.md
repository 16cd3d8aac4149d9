# clients-2 = history-3: the all-call does not preempt talkers on screens

**Found by:** independent tests of the clients and of their record under faults (model-run).

**Symptom.** Emergency speech from a screen with a lower ID, and any speech from the caller's own screen, went on during an all-call.

**Cause.** The all-call had the level of any screen's emergency, and a node's own live claims were not among its `Claims`.

**Fix.** The all-call has a level of its own, which fits the announcement's two bits. A talker passes its new claim to the other buttons of its device.

**Tried first.** Removing the filter for own streams in `onStreamUpdated`, as the report suggested, changed nothing: the transport does not report a local announcement.

**Cost.** Level 3 is new on the wire.

**Test.** `SeveralTalkersTest.allCallPreemptsATalkerOnAScreen`.
