# Speech was lost once after a forwarder's revocation

- **Found by:** The independent check on node processes (model-run), once in six revocations, at load averages of 50 to 180.
- **Symptom:** A talk that began 0.7 s after the revocation lost its first 1.18 s at three listeners.
- **Cause:** Unknown. [The guess](../../design/revocation.md#a-voice-gap-that-was-not-reproduced) was that the revoked guard stays a next hop until its timeout.
- **Attempt:** A ring of ten with 5% loss, the talk 0 to 700 ms after the revocation, with and without losing the update's flood. In 60 runs in virtual time, every listener played at least 134 of the 144 frames after the grant. The tree follows the claim's flood, which never passes the revoked guard.
- **Fix:** None, since nothing failed. For the same reason there is no expected failure.
- **Test:** `RevokedForwarderTest` fails on a gap of half a second.
