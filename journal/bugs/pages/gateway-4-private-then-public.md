# A talkgroup that became private and then public again was not refused

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `private-then-public`.
- **Symptom.** A guard chose a public talkgroup, and spoke on it after it became private. When it became public again, the page said "Speak now", and outsiders heard it.
- **Cause.** The choice recorded the talkgroup's privacy only when it was made.
- **Fix.** Each roster change records it.
- **Test.** `talkgroup-choice.test.js`.
