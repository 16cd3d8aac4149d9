# A removed pin returned because its screen had never heard another's clock

**Found by** running `PinsTest` on other seeds than its own. All figures are simulated.

**Symptom.** The script of [holder-3](holder-3-fast-screen-revives-pin.md) still revived the pin on 8 of 100 seeds, although the two screens had shared a LAN for 8 s after the pin.

**Cause.** A screen's first reading of command's time raises the versions of all its changes, and readings travel only in pin lists. Each list postpones the lists of the other screens.
The pinning screen could therefore win all four rounds of those 8 s, hear nobody, and take its first reading from the fast screen.

| Option | Verdict |
|---|---|
| No suppression | Not built. Sixty screens would each sign and send a list every 2 s. |
| Reply to each list that changes the table | Not built. It needs no wire change, but a lost reply is not repeated. |
| **A list says that its screen needs a reading** | Chosen. Such a list suppresses nothing, and is answered within 100 ms. The first reply suppresses the others. |

**Result.** The pin returns on 0 of 500 seeds. The same holds if the screens part 200 ms after the pin, which was holder-3's expected failure.

**What is left** of holder-3 needs a screen that no other has reached between its pin and the fast screen's first list. The expected failure now cuts that direction of the link.

**Test.** `PinsTest.fastClockOfAThirdScreenDoesNotUndoTheLaterChangeOfARestartedScreen`.
