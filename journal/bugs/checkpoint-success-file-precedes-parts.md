# A restart can publish a `_SUCCESS` file before the parts that preceded it

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** They were added, after the last commit, to a directory that a pass had already completed.
- **Cause:** Precopies are made in no order, and only new directories are published as a whole.
- **Fix:** None.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_restart_does_not_publish_a_success_file_before_its_part`,
  expected to fail.
- **Cost:** None.
