# A browser test's taps depended on the driver's speed

- **Found by:** An independent review of the tests (model-run), which delayed 12% of the driver's commands by up to 0.9 s.
- **Symptom:** `PointerInputTest.shouldConfirmAndEndOneOrderAtATime` ended two orders.
- **Cause:** The test was wrong. `Browser.tapRepeatedly` pressed and released in separate commands, so a delay of 0.7 s made the first tap a hold. Its later taps also had to arrive within the 1.5 s for which the page refuses a burst.
- **Fix:** The first tap is a click. The others have timestamps 150 ms apart, and the timer of a hold waits for them. No assertion changed.
- **Test:** The class passes with the same delays. It still fails if the page does not extend its refusal during a burst, or acts on a tap of a hold button.
