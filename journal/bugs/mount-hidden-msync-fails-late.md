# On a cut-off node, a hidden `msync` or `close` of a dirty mapping gives `EIO` 35 s late

State: open

- **Found by:** a developer (a model), as the rest of [another bug](mount-isolated-msync-fails-late.md).
- **Symptom:** every run, where `/proc` hides the call, or for a process that has only inherited the mapping.
- **Cause:** the call waits for a delayed writeback without a request.
- **Fix:** none.
- **Test:** `test_msync_of_an_inherited_mapping_starts_the_timeout_of_its_writeback` in
  `tests/cluster/page_cache/test_page_cache_faults.py`, an expected failure.
- **Cost:** none.
