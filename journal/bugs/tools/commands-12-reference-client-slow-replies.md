# The reference client gives its floor away after a short pause, and falls behind if replies are slow

- **Found by:** The independent test of the clients' fixes on real processes (model-run), cases `talk.py short` and `tunnel.py`.
- **Symptom:** After a node's pause of 0.35 s, a waiting talker took the floor, and 111 of a pipe's 300 packets were heard. At a round trip of 100 ms to the API,
  a file of 5 s took 15.2 s, and a pipe delivered 37 of 250 packets.
- **Cause:** Regressions from the fix of commands-9, whose two thresholds were too low. The client released the button after 300 ms without a reply, although a claim lapses only
  after a pause of 0.9 s or more. It sent packets only within 5 ms of a reply, whatever the round trip. The mock node lost its floor in every pause and replied at once, so the tests showed neither.
- **Fix:** The client only delays packets while a reply is overdue, and never releases the button. It sends within two recent peak round trips of a reply, 300 ms at most.
  After 0.8 s without a reply, it also waits up to 0.8 s for the grant or refusal that follows a lapse.
- **Measured:** With the waiting talker, 295 of the pipe's 300 packets and all of a file's were heard. At round trips of up to 100 ms, all 250 arrived in 5 s.
- **Cost:** If the floor survives a pause of over 0.8 s, no event comes: a file waits 0.8 s longer, and a pipe drops and counts 0.9 s more (measured on node processes).
  With a long round trip, more packets are in flight when a pause begins.
- **Tests:** `test_keeps_a_floor_that_has_not_lapsed` and `test_slow_replies_do_not_slow_a_file` in `examples/test_client.py`. The mock node now lapses as the real one does.
