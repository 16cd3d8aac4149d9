# The roll call did not order batteries

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** A battery at 20% was above one at 7%.
- **Cause.** Guards of one health state were in roster order.
- **Fix.** Low batteries are sorted within the state.
- **Test.** `WallDispatchTest.shouldSearchLetteredGatesAndListTheLowestBatteryFirst`.
