# A handheld announced the end of only 200 orders

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `many-orders`.
- **Symptom.** Of 300 orders that ended, 200 were shown as ended.
- **Cause.** The page kept the states of the last 200 orders, whether or not older ones were still needed.
- **Fix.** It deletes an older state only if the complete log lacks the order.
- **Test.** `order-states.test.js`.
