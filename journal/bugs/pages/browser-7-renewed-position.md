# Hold: send presented a draft's old position as fresh

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `renewed-position`.
- **Symptom.** Command had a position from 20 minutes earlier as 8 s old.
- **Cause.** The draft was dated anew, and its position's age is relative to that date.
- **Fix.** The draft's wait is added to that age.
- **Test.** `outbox.test.js`.
