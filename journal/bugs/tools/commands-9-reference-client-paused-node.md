# The reference client loses speech while its node is paused, and exits with 0

- **Found by:** A lead of an independent test on real processes (model-run).
- **Symptom:** Of a file's 250 packets, a listener missed 17, 117 and 159 after pauses of 0.7, 2 and 4 s. A pipe lost 117 in 2 s. The exit status was always 0.
- **Cause:** The client kept writing to the socket's buffer, and the node dropped those packets as late. It then dropped more while it reclaimed the floor, whose loss
  has no event.
- **Fix:** A packet is sent only within 5 ms of a reply to `get_clock`, so a file waits and a pipe counts what it drops. If a reply takes over 300 ms, the client
  presses the button again and waits for the grant. Repeating packets was rejected, because the client cannot know which of them were transmitted.
- **Cost:** One `get_clock` for each packet. The packets in flight when a pause or a restart begins are still lost without a report: 0 to 3 in six runs, with pauses of
  0.35 to 8 s and a kill. The API does not acknowledge voice frames.
- **Tests:** `examples/test_client.py`, with a mock node and a simulated clock.
