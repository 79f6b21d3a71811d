# The daemon took the library's `O_EXCL` for the program's

State: fixed

- **Found by:** an independent tester (a model), who ran scripts over three attempts in the store and in a plain directory.
- **Symptom:** After a preloaded process's 16th create, `>>` in a resumed job did not restore the earlier result, so the job exited
  with 123. `>` gave the warning that the file has only what the job has appended, and kept the earlier file.
- **Cause:** An [announced create](../directory-locks.md) adds `O_EXCL`. A file's origin, and whether it is
  [restored](../restored-results.md), depend on that flag. The tests of both features made too few creates in one process to meet.
- **Fix:** The announcement says that the library has added the flag, and the daemon sets `OpenOptions::is_probe`.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_announced_creates_continue_or_replace_results`.
- **Cost:** None.
