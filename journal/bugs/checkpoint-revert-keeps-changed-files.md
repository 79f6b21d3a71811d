# `recover --commit` left the changed files of the reverted commit in place

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A file of the newest generation is damaged in the archive, or the archive is copied with `cp -r`, which
  changes all mtimes. `mayfly recover --commit previous` then exits with 0, but those files stay. The restart restores
  them beside the selected commit, so a program that takes its newest generation resumes from the damaged one.
- **Cause:** The selection used the removals of a job's commit, which skip a file whose size or mtime differs from the
  manifest.
- **Fix:** Its removals have the files' present size and mtime. The reverted commit keeps them as the previous one.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_revert_removes_a_file_that_changed_in_the_archive`.
- **Cost:** One `stat` for each file that a selection removes.
