# clients-15: `too_many_watches` never ends for two clients

**Found by:** independent test of the clients and connectors (model-run).

**Symptom.** After the other watches had ended, a repeated `watch` still got the refusal.

**Cause.** `WatchedFeeds` asked the protocol again only for a sole viewer, although the protocol keeps no watch after this refusal. `forbidden` had the same fault.

**Fix.** A `watch` repeats the request after either reason, and clears the stored reason.

**Cost.** None.

**Test.** `RepeatedWatchTest`.
