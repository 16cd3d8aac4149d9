# A suspended device showed alerts

Found by the independent reproduction of recorded limits (model-run), on node processes (`suspended-device-shows-alert`, `suspension-hidden-by-other-suspensions`).

**Symptom.** On a one-way link it showed them after 4.5 s, and at once if other suspensions outweighed its own.

**Cause.** The wait timed out, and compared only sums.

**Fix.** The watermark gives the version of each listed suspension, and a listed device waits until it has it or a screen confirms its table. My first exit was a route to a screen, but the test showed the alert without any screen in reach. Nodes that send alerts broadcast the signed suspensions, about ten a second in a neighborhood at most. Putting them in each alert datagram would cost 80 bytes for each device. A device beyond the four listed still has only the 2 s wait.

**Test.** `SuspensionCatchUpTest.learnsOfItsSuspensionOverAOneWayLink` and `showsNoAlertAfterItsNeighborsHaveTimedOut`.

**Still open.** A device beyond the four listed cannot tell whose suspension it lacks. Waiting without a timeout would withhold alerts from every guard on a one-way link. No watermark of bounded size solves that: there are more sets of suspended devices than watermarks, so two sets share one, and a guard in only one of them must both show and withhold the alert. A longer list or a Bloom filter only moves the threshold, and costs bytes in every alert datagram. The expected failure is `showsNoAlertAfterItsNeighborsHaveTimedOutAndFourLaterSuspensions`.
