# In an archive that ignores case, a rename that changes only case makes the next commit delete the file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A program renamed `Run` to `run` between two markers. The archive then had no `weights` in it, and the
  job exited with 0.
- **Cause:** `CheckpointWriter::check_case_collisions` compares only the paths of the new snapshot, not those of the
  committed one. The commit renames the new copy onto `run/weights`, and then removes `Run/weights`, which is the same
  file.
- **Fix:** None. It was found too late in the round, and no fix has been tried.
- **Test:** `test_rename_to_another_case_keeps_a_checkpoint_file` in `tests/cluster/test_archive_case.py`, an expected
  failure.
  With its preloaded library in place of a real file system, a copy remains in `.mayfly-partial`.
- **Cost:** None.
