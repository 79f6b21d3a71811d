# The close of a forked mapper, or of a killed writer after its `fsync`, leaves other nodes' mappings stale

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs. Later stores that equalled the stale bytes were lost.
- **Cause:** a writeback counts as a write of the opener, so the child's close was that of an idle process,
  which updates no mount. Neither did a killed writer with nothing to flush, nor a `munmap` after the `close`.
- **Fix:** every close of a handle whose file has had a writeback, and every killed writer, updates the mounts.
  So does the release of such a handle, without waiting. A mount then compares its pages even if the inode's
  version is unchanged.
- **Test:** `test_mapping_sees_the_changes_of_a_child_or_a_killed_process` and
  `test_mapping_sees_stores_between_a_close_and_munmap` in `tests/cluster/semantics/test_close_visibility.py`; seen to
  fail without the fix.
- **Cost:** a subprocess of a mapper waits for a round of calls if stores have preceded its start. Not measured.
