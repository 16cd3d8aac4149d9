# The sign-in controls cut off orders and emergencies

- **Found by** an independent test of the pages on the demo's node processes (model-run).
- **Symptom.** At 360 x 640, an order had 100 px and needed **Read more** for a short text, while 190 px below it had only the sign-in and call fields.
- **Cause.** The lists on top yield to an open feed or form. The rule also matched `#sign-in` and `#holder`, one of which is always shown in a venue with a staff list. The layout tests had none.
- **Fix.** The rule excludes both.
- **Test.** `StaffPagesTest.signInControlsTakeNoRoomFromAnOrder`.
