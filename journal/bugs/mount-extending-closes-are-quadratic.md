# Nodes that extend an `O_RDWR` file in turn send a quadratic number of requests

State: open

- **Found by:** a developer (a model), from [the counts of requests](../round-trips-of-mutations.md).
- **Symptom:** A `close` that extends a file calls each other node that has it open for reading, and under Yama each
  that writes it. From 8 to 32 nodes, the requests grew 8.4 times.
- **Cause:** Each of those kernels needs the new size before the `close` returns.
- **Fix:** None. Sizing the file first avoids it.
- **Test:** The last case of `test_closes_call_only_the_nodes_that_can_read` in
  `tests/cluster/scale/test_shared_log.py`, expected to fail.
