# After a hidden `read`, a writable mapping can still lack another node's unsynced writes

State: open

- **Found by:** a developer (a model).
- **Symptom:** The `read` returns the new bytes, and a writable mapping on its node then shows the old ones. An `open`,
  `stat` or lock there, or the writer's sync, updates it.
- **Cause:** Not traced. Probably the daemon cannot see whether the call's buffer is that mapping, whose pages it must
  not drop during the call.
- **Fix:** None was tried.
- **Test:**
  `tests/cluster/page_cache/test_hidden_calls.py::test_mapping_shows_the_unsynced_write_that_a_read_has_returned`,
  expected to fail.
