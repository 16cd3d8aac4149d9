# Move acted on the abandoned device

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** After a sign-in on a spare, the open dialog moved the empty handheld.
- **Cause.** The dialog stored only a device ID.
- **Fix.** Move and call follow the person. Suspension stays with the device, which may be lost, and the dialog says so.
- **Test.** `WallDispatchTest.shouldMoveThePersonButSuspendTheDeviceAfterASignInOnASpare`.
