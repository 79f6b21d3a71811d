# A restart sets a committed result aside if its name later got another file type

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After a commit, the job renamed `results/current`, made `current` a symlink, and was killed. The
  restart named the directory, kept it in `.mayfly-partial`, and exited with 0. A file that a directory has replaced
  is treated the same.
- **Cause:** `is_replaced_by_file` and `publish_candidate` in `precopy_recovery.cc` prefer the later pass, even if
  that follows the last commit.
- **Fix:** None, for lack of time. Preferring the committed entry is not enough: the resumed program repeats the
  change, and no stage-out replaces a directory by a file or the reverse, so that result would be given up.
- **Test:**
  `tests/cluster/test_staging_known_bugs.py::test_restart_publishes_a_directory_that_a_symlink_has_replaced`, an
  expected failure.
- **Cost:** None.
