# A node that died just after the close of a duplicate left a half file that got its name

State: fixed

- **Found by:** an earlier independent check (a model).
- **Symptom:** Within 200 ms of such a close and before the next write, the file was published if COMMAND succeeded:
  with a warning, or without one if the opener made the first close of an `O_WRONLY` descriptor. Conversely, for a
  moment after the last close of a redirection or an `O_RDWR` descriptor, a complete file counted as unconfirmed.
- **Cause:** A FLUSH does not say whether other descriptors or mappings remain, and the RELEASE follows only after
  `close` has returned. So the daemon guessed.
- **Fix:** During the FLUSH it searches /proc for a writable descriptor or mapping of the file: in the caller, the
  opener, the writers, and their children and process groups as far as those are younger than the handle. Only a
  close that leaves none is confirmed. Any other file of a dead node is partial, whatever COMMAND's exit code is.
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_close_does_not_hide_a_reference_on_the_lost_node` and
  `test_last_close_is_confirmed`.
- **Cost:** Create, write and close of a small file took 1.0 to 1.4 ms in place of 0.8 to 1.1 ms, and 1.5 to 1.9 ms
  in place of 0.8 to 1.4 ms with `O_RDWR` (three alternating runs on a loaded machine).
  If the search is impossible or the last reference is a mapping, a file that was closed within a
  round trip of its node's death is partial. [Some holders](client-invisible-writer-deaths.md) are not found.
- **Failed attempts:** Reasoned and rejected: counting every unreleased handle as open would fail jobs for files
  that they had closed. `/proc/PID/task/TID/children` is missing from some kernels, so the search uses the last
  process id at the open.
