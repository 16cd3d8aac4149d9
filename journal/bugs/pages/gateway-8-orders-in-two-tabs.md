# An order that one tab had confirmed kept sounding in another

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `two-tabs`.
- **Symptom.** Out of command's reach, the second tab of a handheld kept showing and sounding an order that the first had confirmed.
- **Cause.** Each tab read the stored states once, and then overwrote the other's.
- **Fix.** A tab rereads them at each `storage` event.
- **Test.** `order-states.test.js`.
