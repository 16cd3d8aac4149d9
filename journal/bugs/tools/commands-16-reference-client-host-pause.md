# The reference client loses speech after a pause of its host (commands-16, open)

- **Found by:** The independent test of commands-12's fix on real processes (model-run).
- **Symptom:** Client and node are stopped together for 2 s. `client.py talk < FILE` loses 18 of 200 packets and exits with 0. Two pauses of the node, 30 ms apart, lose as many. The earlier client lost at least as many.
- **Cause:** The client sees no overdue reply, and sends while the node reclaims the floor, which no event announces. After a first pause, its window is wide enough to send into a second.
- **No attempt.** Both earlier changes to this wait caused regressions. An exact fix needs the node to report the frames that it drops.
- **Test:** `test_file_waits_after_a_pause_of_the_host` in `examples/test_client.py` is the expected failure.
