# Where `/proc` hides the call, a direct `read` did not revalidate mappings

State: fixed

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** while any file of the node was mapped through `O_RDWR`, a read-only mapping lacked the unclosed bytes that
  `pread` had just returned.
- **Cause:** a read into an unknown buffer skipped the revalidation, which could drop that buffer's pages.
- **Fix:** it does so only if the file that it reads [can hold the buffer](mount-sendfile-and-mappings-are-stale.md).
- **Test:** `tests/cluster/page_cache/test_hidden_calls.py::test_hidden_read_updates_a_mapping_while_another_file_is_mapped`.
- **Cost:** none.
