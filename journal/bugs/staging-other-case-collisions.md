# An archive that ignores case merged files of two stage-outs, of a checkpoint, or in a recovery

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One of two files whose paths differ only in case was lost, with exit code 0.
- **Cause:** [The comparison of folded names](staging-case-insensitive-archive-merges-files.md) covered only the
  walk of one stage-out.
- **Fix:** The final stage-out reads such files of different transfers back, and fails and saves them if one has
  replaced the other. A checkpoint and a recovery probe the archive when they meet such paths. The commit then
  fails, and the recovery sets the second precopy aside and fails.
- **Test:** `test_other_collisions_fail_the_job` and `test_recovery_keeps_all_files_whose_names_differ_only_in_case`
  in `tests/cluster/staging/test_archive_case.py`.
- **Cost:** One hash for each path. [Unicode normalization](staging-normalization-collisions.md) is not covered.
