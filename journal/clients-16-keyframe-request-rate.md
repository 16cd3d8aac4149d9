# clients-16: a camera that ignores requests gets five a second

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** ffmpeg got 25 PLIs in 5 s.

**Cause.** `KeyframeScheduler` charged its budget only for keyframes.

**Fix.** An unanswered request is charged too.

**Cost.** A camera that ignored several requests may wait up to 1 s for the next.

**Test.** `KeyframeRequestTest.cameraThatIgnoresRequestsGetsAboutOneASecond`.
