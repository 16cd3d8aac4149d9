# connect-9: pipelined HTTP requests get each other's responses

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** An accepted pin got 409, and a refused suspension 200.

**Cause.** Only bulk reads held back later requests, but a reply can also wait for the disk or the mesh.

**Fix.** A connection's next request waits for the previous response.

**Cost.** None for a client that does not pipeline.

**Test.** `LargeAndPipelinedRepliesTest.replyThatWaitsForTheDiskKeepsItsPositionInAPipeline`.
