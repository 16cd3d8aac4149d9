# A full disk and a crash end a sign-in that other devices have (assignment-8, open)

- **Found by:** `chaos --kind faults`, seed 16000561: 1 of 600 new seeds. Commit 524095a2 fails it too.
- **Symptom:** A handheld with a full disk answered a sign-in with `durable: false`, and lost power 20 ms later. Its neighbors had the sign-in. After the boot it signed out on every device, so the guard must sign in again.
- **Probable cause,** not traced: the crash interrupted the [marker](known-5-precautionary-sign-out.md) of the change, so the boot could not tell a lost sign-in from a lost sign-out.
- **Attempts:** None. It was found after the last change to assignments.
- **Test:** `InterruptedSignInTest` is the expected failure.
