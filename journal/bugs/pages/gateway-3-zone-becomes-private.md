# Speech moved to a public talkgroup when the guard's zone became private

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `zone-becomes-private`.
- **Symptom.** A guard had chosen their zone, `medics`. After `venue private medics`, the talk button sent to `north`, and a guard outside `medics` heard it.
- **Cause.** A zone is the first public talkgroup, so it changed, and the page followed that as a move.
- **Fix.** The page stores its last zone. If that becomes private, it is the user's choice.
- **Cost.** The button then follows no move until the user chooses their zone.
- **Test.** `talkgroup-choice.test.js`.
