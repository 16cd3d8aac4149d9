# Private speech reached the evidence from a node that had lost an update

- **Found by** the independent test of the gateways' fixes on node processes (model-run), case `lost-policy-speech`.
- **Symptom.** A guard's node restarted with both copies of `venue private medics` corrupt, and rightly refused the floor with `awaiting_assignments`. All 200 packets of its RTP input were in the export of a recorder outside `medics`.
- **Cause.** Speech without the floor is stored as footage unless the roster calls its talkgroup private, and this roster lacked the update.
- **Fix.** The session passes no speech to the capture listeners while its talkgroup's audience is unknown.
- **Cost.** Until a neighbor supplies the update, refused speech on a public talkgroup is not stored either. `all` and emergency channels are.
- **Test.** `LostUpdateTest.storesNoSpeechOfATalkgroupThatMayBePrivate`.
