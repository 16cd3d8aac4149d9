# Publishing through a 0.5.0 node reported a disk failure

- **Found by** an independent test of the venue fixes (model-run), case `publish-to-old-node`.
- **Symptom.** `venue revoke` exited with 2 and "not in force", although the revocation was.
- **Cause.** The reply of release 0.5.0 has no `durable`, which was taken as false.
- **Fix.** Only `durable: false` fails. Such a node cannot say whether it stored the change.
- **Test.** `UpdatePublisherTest.publishesThroughANodeOfRelease050`.
