# A stage-out in place keeps the files that the job has deleted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** With the same directory for `--stage-in` and `--stage-out`, a deleted input file stays in the archive. The job
  exits with 0 and does not name it. A zarr chunk that the job has erased then has its old values.
- **Cause:** A stage-out only adds and replaces files, like `rsync` without `--delete`.
- **Fix:** None. Deleting from the archive needs a record of what the stage-in had supplied, as a checkpoint's manifest is,
  and would destroy the input of a job that frees its space in the store. The stage-out could name such files.
- **Test:** `tests/cluster/staging/test_staging_known_bugs.py::test_stage_out_in_place_removes_or_names_a_deleted_file`,
  expected to fail.
- **Failed attempts:** None was built.
