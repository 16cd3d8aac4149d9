# The checker excused copies that a crash erased from memory

- **Found by:** The review of recorded results (model-run).
- **Symptom:** After chaos seed 7004825 failed, `alert_missed` stopped counting a device as a holder if its disk was full from the show until a crash, until it had had 5 s of contact. A device that fetched the alert sooner was not counted.
- **Cause:** A full disk kept such a copy only in memory.
- **Fix:** [The reserve](../alerts/known-1-order-after-disk-faults.md) keeps it, so the exemption is deleted. A device holds whatever it has shown, until its disk is lost.
- **Same mistake elsewhere:** `assignment_undone` excused a forgotten suspension while a device awaited assignments, and any lost move of a corrupt handheld. Both are deleted. It also checks that a handheld's disk fault ends no sign-in on other devices.
- **Result:** Chaos seeds 7004825 and 1 to 240 pass with `--kind faults`. The core has changed since that first seed failed, so its history is another one.
- **Tests:** `AlertPromisesTest.crashedDeviceHoldsAnAlertEvenIfItsDiskWasFull`, `StaffPromisesTest.deviceMustKeepASuspensionEvenWhileItAwaitsAssignments`, `lostSignInMustLastOnOtherDevices`.
