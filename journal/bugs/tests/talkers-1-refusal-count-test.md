# A test required the refusal of talkers that fit

- **Found by:** `VoiceAdmissionTest`, whose seed 1 failed when an announcement became one byte longer. Figures are simulated.
- **Symptom:** Seven of 32 talkers were refused, and talker 26 was not. The test required eight, including 26. The same happens on 4 of 30 other seeds.
- **Cause:** The byte only shifted the history. The terminator stops when the overload ends, and on those seeds it ends early: voice is 0.965 to 0.985, above the median.
- **Fix:** The test always requires the refusal of talkers 27 to 32. A run that spares more than it allowed before must deliver 0.95 of the speech, where the scenario's limit is 0.85.
- **Open:** A talker's admission checks only its own neighborhood, not the path to command. All 32 are therefore granted the floor, and speech is lost until the newest are stopped, 1 to 3 s later. On seed 26, talker 25 was stopped and its newer neighbor 26 was not, which was not traced.
- **Failed attempt:** The gradient advertised the least voice headroom of the path, and a routine talker needed it. All 32 were still granted the floor on each of 12 seeds, with voice at 0.96 against 0.94. They press within 3 s, which is probably sooner than the meters and beacons report a distant load.
- **Expected failure:** `VoiceAdmissionTest.grantsNoFloorToTalkersThatOverloadThePathToCommand`. It asserts the admission, not the lost speech. All 32 were granted the floor on each of 4 seeds.
