# Man-down raised an emergency on a device that nobody carried

**Symptoms.** With synthetic samples, a handheld page raised an emergency 5 min 20 s after it was opened if its sensor reported zeros or lay on a desk. So did a
device on a charger that lost power, which in a rack means all of them. After command had resolved it, a gap of 2 s in the samples let the same idle device raise another.
A browser without a sensor reports `null`, and was not affected.

**Cause.** Stillness counted from the first sample. Nothing required that the device had ever moved.

**Options.** Rejecting samples of zero covers only one kind of broken sensor. Rejecting a constant signal fails, because Chromium rounds to 0.1 m/s², and an
unconscious guard's is constant too. Arming at any movement fails at the tap that opens the page.

**Fix.** Stillness counts only after 3 s of uninterrupted movement. A charger, a missing holder and the alarm's own emergency disarm it, which replaces the latch.
The cost: after a reload, a guard who does not move for 3 s has only the fall alarm. A phone that was carried and then put on a desk still warns; no accelerometer tells it from a guard who lies still.

**Tests.** `man-down-detector.test.js` and `IncidentTest.shouldWarnOfStillnessOnlyOnceAfterTheDeviceWasCarried`.

## A carried phone on a desk

**I had concluded that no accelerometer tells it from a guard who lies still.** Its orientation does, mostly: a desk is level, and 0.4% of all orientations are within 5° of level. Stillness no longer counts there, unless a fall came in the
minute before the device came to rest. Breathing was the other candidate, but it is near Chromium's rounding, and a bumped desk imitates it.

Putting a phone down hard also met the test for a fall: one sample under 0.6 g and one over 2.5 g. A drop must now reach 1.3 m/s, which is 9 cm of free fall.

The cost: a guard who sinks down slowly and lies with the phone level on their chest is missed. A phone that leans on something still warns. All motion in the tests is synthetic.
