# An in-place job that had replaced an input file by a directory could not restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Each restart exited with 122 and named the file, until the user removed it. The reverse change did the
  same.
- **Cause:** A stage-out never replaces a file by a directory, and a restart requires that all committed results are
  published. The enclosing `--stage-out` has the checkpoint's files among its results.
- **Fix:** A restart sets such a precopy aside if it lies in the checkpoint's directory, which it restores. The final
  stage-out still reports the conflict.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py::test_in_place_job_resumes_after_changing_the_type_of_an_input`;
  seen to fail without the fix.
- **Cost:** A copy in `.mayfly-partial`.
