# A preempted press on a private talkgroup resumed in public

- **Found by** the independent test of the clients and connectors on node processes (model-run), case `preempted-private-press`.
- **Symptom.** Another client's emergency took the button, and the talkgroup became public. At the emergency's end, the first client got `talk_granted` without a new `talk`, and outsiders heard it.
- **Cause.** The press was repeated as a new one, which had never been private.
- **Fix.** A press records whether its talkgroup was private, and is then refused as `forbidden`.
- **Test.** `PreemptedPressTest`.
