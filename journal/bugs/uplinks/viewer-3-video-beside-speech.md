# A guard who hears speech over an idle cell with a long round trip gets no video

- **Found by:** The independent test of the clients on real processes (model-run).
- **Symptom:** On a cell of 20 Mbps and 125 to 230 ms, a viewer got 0 of 75 base frames in 10 s while command spoke.
- **Cause:** Speech puts the relay's video under its window, which had two faults.
  - The guard acknowledges a reply in its next probe, up to 60 ms later. The relay took that wait for a queue, since a long path allows only 43 ms.
  - A window then takes the round trip and up to 120 ms to be acknowledged. That exceeds the target delay, so no sample exceeded
    the window. Only slow start grew it, and a handover ends slow start.
- **Partial fix:** A relay's full window that meets under 32 ms of queue grows by an eighth in each sample. That cures the second fault.
- **Open:** The first fault. Where the round trip is near a multiple of 60 ms, the wait varies, and the window collapses: 178 of 1,000
  chunks arrive after a handover from 120 to 178 ms. After one from 40 to 200 ms, 966 arrive.
  The fix of [viewer-6](viewer-6-jitter-stops-video.md) cured a steady 178 ms, where 938 had arrived.
- **Failed attempt:** A probe stated how long its acknowledgement had waited, as in QUIC, and the relay subtracted that. All seven test
  paths passed, and real processes delivered 75 of 75 base frames on three paths. But one seed of `narrow-handover-speech` fell to 97.97% of
  the speech, under its limit of 98%. The growth was suspected first; the figure was the same without it.
- **Not chosen:** Adding the wait to the target delay would add up to 90 ms of queue ahead of speech on a narrow cell.
- **Cost:** After a handover, a relay's window can overshoot a narrow cell by an eighth for a sample or two.
- **Tests:** `UplinkServiceTest.shouldSendVideoBesideVoiceToAGuardOnALongIdlePath`, and the expected failure `losesVideoBesideVoiceOnSomeLongIdlePaths`.
