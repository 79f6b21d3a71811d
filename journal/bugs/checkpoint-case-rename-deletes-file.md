# In an archive that ignores case, a rename that changes only case makes the next commit delete the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A program renamed `Run` to `run` between two markers. The archive then had no `weights` in it, and the
  job exited with 0.
- **Cause:** `CheckpointWriter::check_case_collisions` compares only the paths of the new snapshot, not those of the
  committed one. The commit renames the new copy onto `run/weights`, and then removes `Run/weights`, which is the same
  file.
- **Fix:** The check includes the committed paths, so that commit fails and the last one stays.
- **Test:** `test_rename_to_another_case_keeps_a_checkpoint_file` in `tests/cluster/staging/test_archive_case.py`.
- **Cost:** Such a job gets no commit while it has the new spelling, and exits with 123.
- **Failed attempts:** Removing the old spelling first was rejected without a trial: the repetition of an interrupted
  commit would then remove the new copy, which has the same size and mtime.
