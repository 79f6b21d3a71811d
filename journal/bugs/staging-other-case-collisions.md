# An archive that ignores case still merges files of two stage-outs, of a checkpoint, or in a recovery

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** One of two files whose paths differ only in case is lost, with exit code 0.
- **Cause:** [The comparison of folded names](staging-case-insensitive-archive-merges-files.md) covers only the walk
  of one stage-out.
- **Fix:** none yet, for lack of time.
- **Test:** `tests/cluster/test_archive_case.py::test_other_collisions_fail_the_job`, an expected failure.
- **Cost:** none.
