# An alert's type reordered its sender's name

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `unusual-text`.
- **Symptom.** With a right-to-left override in `type`, the wall's title read "Emergency: · Device 1live".
- **Cause.** The type and the name share one text element.
- **Fix.** A title omits direction controls.
- **Test.** `labels.test.js`.
