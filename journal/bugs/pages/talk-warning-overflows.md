# A warning overflowed the talk button

- **Found by** an independent test of the pages on the demo's node processes (model-run).
- **Symptom.** At 360 x 640, "Command is not listening: recording" pushed the second line off the screen, and the page scrolled under the guard's finger. That line names the talkgroup or the other talker. 24 of the 29 warnings did so, and the wall's button for an emergency overflowed too.
- **Cause.** The button's height is fixed, so that it never moves, and a warning had the size of "Hold to talk".
- **Fix.** Warnings have a smaller font and line height.
- **Test.** `SpeechDestinationTest.shouldFitEveryWarningIntoItsTalkButton` measures every warning in every visible talk button.
