# The reference client never ended on a forbidden talkgroup

- **Found by** the independent test of the pages' fixes on node processes (model-run), case `example-inputs`.
- **Symptom.** `client.py LINK talk TALKGROUP < FILE` printed `forbidden` for a private talkgroup, and waited for ever.
- **Cause.** A file waited for the floor after every refusal.
- **Fix.** With a file it exits with 1. A pipe goes on, since a live source can outlast a suspension.
- **Test.** `ReferenceClientTest.talkOfAFileEndsIfTheTalkgroupIsForbidden`.
