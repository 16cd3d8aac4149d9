# The reference client sent old speech as fresh after its own pause

- **Found by** the independent test of the pages and connectors on node processes (model-run), case `example-paused`.
- **Symptom.** After a pause of 2 s, every later frame was 2 s old.
- **Cause.** A slow read counted as a pause of the input, so the pipe's backlog was stamped from then on.
- **Fix.** It polls the input, and advances the capture clock only to a time at which the pipe was still empty. The script is back under 200 lines, mostly by reading `sys.argv` directly, so wrong arguments exit with 1 instead of 2.
- **Test.** `ReferenceClientTest.talkDropsLiveSpeechThatWaitedThroughItsOwnPause`.
