# An incident counted as frozen while the guard's spare was live

- **Found by** the independent test of the exports' and gateways' fixes on node processes (model-run), case `spare-frozen`.
- **Symptom.** A handheld died in an emergency, and the guard filmed on a spare 2 s later. The report gave the incident 12.1 s without a picture.
- **Cause.** The dead camera's wait lasts until its feed expires, and counted whatever the other cameras showed.
- **Fix.** The frozen time excludes the time in which one of the guard's cameras was live.
- **Test.** `SpareReportTest.countsNoFreezeWhileAnotherDeviceOfTheAuthorHasAPicture`.
