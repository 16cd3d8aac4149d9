# A new stream took over too soon for video, and too late for speech

**Found by:** a review of [the rewritten inputs](../../design/rtp-inputs.md) (model-run). The figures are from two node processes, at fe02f859 and with the fix (wall-clock, one run each).

| Sender | Before | Cause | Fix | After |
|---|---|---|---|---|
| Two streams of 5 pictures a second from one socket | 31 of 40 pictures exported, and one of the other stream | 100 ms of silence let the second stream take over between two pictures. | The timeout is two picture intervals, and 1 s until one is known. | 40 of 40 |
| Six transmissions 250 ms apart, each from a new socket | 323 of 450 packets sent | Another socket waited for 1 s of silence, and speech is late after 400 ms. | Speech follows any socket after two packet lengths, unless a second stream was seen in the last second. | 450 of 450 |
| A new SSRC overtakes the old one's last packet | A keyframe interval lost (simulated) | That packet marked the new SSRC as a second sender. | A new SSRC's packets survive for the reorder timeout. | Nothing lost |
| A restart with the same SSRC and higher sequence numbers | A false gap, "packets were lost" (simulated) | Only lower numbers showed a restart. | A timestamp that decreases, or that is ahead of real time, shows it too. | No gap |

**Cost.** A second gateway that starts during the first one's pause of over 100 ms now takes the input. A timeout of 600 ms, the talk button's, would prevent that in discontinuous transmission,
but would still make the start of each quick reply late.

**Tests.** `DeviantCameraTest.secondStreamOfTheSameSocketDoesNotReplaceASlowCamera` and `newSsrcThatOvertakesTheLastPacketLosesNothing`; `OpusDepacketizerTest.newSocketForEachTransmissionLosesNothing`,
`secondSenderDoesNotTakeOverInAShortPause` and `restartWithHigherSequenceNumbersIsNoLoss`.
