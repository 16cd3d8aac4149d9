# On a very slow link, a backlog still displaced speech

- **Found by** the independent test of the pages' fixes on node processes (model-run), case `slow-backlog-displaces-speech`.
- **Symptom.** At 400 kbps, a page played 68 and 86 of the 250 frames of an all-call that began 8 s into its backlog, and 241 without a backlog.
- **Cause.** A batch took longer than the pong's timeout of 0.5 s, so each timeout lengthened the queue.
- **Fix.** The timeout is 5 s for a client that has answered a ping. The page then played 232 frames (one run). Speech still waits for the batch that is in the link when it starts.
- **Test.** `LinkDelayTest.keepsABacklogFromDelayingSpeechThatStartsLater`.
