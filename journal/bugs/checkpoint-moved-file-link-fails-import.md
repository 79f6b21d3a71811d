# The commit of a renamed open file made its restore fail

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A resumed job without a declared marker renamed a restored file whose data had not arrived, overwrote it,
  and reused its name. Reads gave `EIO`, and the job exited with 123 (every run).
- **Cause:** The [hard link for its new name](checkpoint-reused-name-drops-renamed-file.md) changed the ctime of the
  import's source.
- **Fix:** The commit completes the import first, as it does before it replaces a file.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_commit_under_a_new_name_does_not_fail_the_restore_of_an_open_file`.
- **Cost:** None.
