# clients-16: a camera that ignores requests gets five a second

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** ffmpeg got 25 PLIs in 5 s.

**Cause.** `KeyframeScheduler` charged its budget only for keyframes.

**Fix.** An unanswered request is charged too. That alone still gave 13 in 5 s on a loaded machine: after a lost packet, `VideoInput` added its own request each second. It drops the mesh's requests while it repeats its own.

**Cost.** A camera that ignored several requests may wait up to 1 s for the next.

**Test.** `KeyframeRequestTest.cameraThatIgnoresRequestsGetsAboutOneASecond` and `RtpGatewayTest.cameraThatOwesAKeyframeGetsOneRequestASecond`.
