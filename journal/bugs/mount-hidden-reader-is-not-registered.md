# A reader outside the daemon's PID namespace is not registered

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 19 of 20 loads from its mapping just after another node's `close` were stale. Its descriptor gave
  `EIO` after the file was replaced during a pause of its node.
- **Cause:** its requests have thread 0. A task replaces such a `CallingProcess` with that of its awaiter, so the
  open counts as the daemon's own.
- **Fix:** a task inherits its awaiter's process only if none was bound to it.
- **Test:** `tests/cluster/page_cache/test_hidden_calls.py::test_mapping_of_a_hidden_reader_sees_another_nodes_close`;
  seen to fail without the fix. The pause has no test.
- **Cost:** none.
