# An in-place job that has replaced an input file by a directory cannot restart

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Each restart exits with 122 and names the file, until the user removes it. The reverse change does the
  same.
- **Cause:** A stage-out never replaces a file by a directory, and a restart requires that all committed results are
  published. The enclosing `--stage-out` has the checkpoint's files among its results.
- **Fix:** None has been tried, for lack of time.
- **Test:**
  `tests/cluster/test_checkpoint_inputs.py::test_in_place_job_resumes_after_replacing_a_file_by_a_directory`, an
  expected failure.
- **Cost:** None.
