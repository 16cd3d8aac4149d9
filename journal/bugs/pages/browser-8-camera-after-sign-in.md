# A reload did not resume an emergency's camera

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `camera-after-sign-in`.
- **Symptom.** If the camera was on when the guard signed in, a reload during their emergency left it off. Random actions under faults showed it first.
- **Cause.** The holder who films was stored only when the camera's state changed.
- **Fix.** An emergency hold stores it too.
- **Test.** `OwnEmergencyTest.shouldResumeAnEmergencysCameraThatWasOnBeforeTheSignIn`.
