# A node that dies just after the close of a duplicate leaves a half file that can get its name

State: open

- **Found by:** an earlier independent check (a model).
- **Symptom:** Within 200 ms of such a close and before the next write, the file is published if COMMAND succeeds:
  with a warning, or without one if the opener made the first close of an `O_WRONLY` descriptor. Conversely, for a
  moment after the last close of a redirection or an `O_RDWR` descriptor, a complete file counts as unconfirmed.
- **Cause:** A FLUSH does not say whether other descriptors or mappings remain, and the RELEASE follows only after
  `close` has returned.
- **Fix:** None. Counting every unreleased handle as open would fail jobs for files that they had closed. Searching
  `/proc/PID/fd` during the FLUSH costs a call for each descriptor, misses other processes, and may wait for an
  `execve` that waits for this FLUSH. Neither was built.
- **Test:** `tests/cluster/test_killed_writers.py::test_file_is_partial_just_after_the_close_of_a_duplicate`, an
  expected failure.
- **Cost:** None.
