# A stage-out replaced the only copy of input that had not arrived

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv scan scan.orig` and a new `scan`, a stage-out to the source left the raw data nowhere (2 of
  2 runs).
- **Cause:** Only the options of `mayfly run` were checked for an overlap, and only through symlinks.
- **Fix:** That check also sees bind mounts. The plan names the imported directories, and `mayfly stage-out` waits
  for the import if it overlaps one. It refuses if a file there has failed or cannot arrive.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_stage_out_keeps_input_that_has_not_arrived`; it fails without
  the fix.
- **Cost:** such a command waits for the whole input.
