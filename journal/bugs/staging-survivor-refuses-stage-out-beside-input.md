# The last node refused a stage-out into the input's directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After 60 s, `mayfly stage-out` failed even for a new subdirectory, and the result was discarded.
- **Cause:** [An earlier fix](staging-stage-out-destroys-unarrived-input.md) required all input, which a read-only
  store never receives.
- **Fix:** A new directory needs no wait. If input cannot arrive, only the files whose names exist in the archive
  fail.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_sole_survivor_stages_out_beside_input_that_cannot_arrive`; it
  was not run on the faulty commit.
- **Cost:** none.
