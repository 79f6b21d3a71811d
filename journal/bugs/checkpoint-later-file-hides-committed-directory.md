# A restart sets a committed result directory aside if a file has replaced it since

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The job commits `out/scan/slice`, replaces `out/scan` by a file, and is killed. The restart publishes the
  file, and keeps the directory in `.mayfly-partial`. It says so, and the report names the kept files.
- **Cause:** `is_replaced_by_file` in `precopy_recovery.cc` lets the later entry win. That is right if the replacement
  precedes the commit, and the recovery cannot tell: a manifest's `first_pass` is only a lower bound.
- **Fix:** None tried, for lack of time. The manifest would have to say which entry had the name at the cut.
- **Test:**
  `tests/cluster/test_checkpoint_path_conflicts.py::test_restart_publishes_a_committed_directory_that_a_file_has_replaced`,
  an expected failure.
