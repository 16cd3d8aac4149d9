# A full disk and a restart undid a removal (core-18, authority-4)

- **Found by** an independent test of the core, and of the authority (model-run).
- **Symptom.** The removed person was signed in again, and heard private speech.
- **Cause.** Markers covered only key epochs.
- **Fix.** Two more pairs cover membership and policy. Each holds the version of the last update of its kind, so that a deletion alone proves a loss.
- **Cost.** Four operations on empty files for each such write. After a loss the node shows no holders until a neighbor supplies the update.
- **Test.** `LostUpdateTest`.
