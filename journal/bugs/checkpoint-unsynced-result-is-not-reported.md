# A resumed job succeeds without a result that was never closed or synced before a kill

State: open

- **Found by:** a developer (a model), from the design.
- **Symptom:** The program has written a result, and commits while it is open. All nodes are then killed. A resumed job that
  appended to the file, or opened it with h5py's mode `a`, began an empty one and exited with 0. Nothing named the file. What remains: a
  job that leaves the path alone, or begins it at offset 0 because it is missing, exits with 0, although the restart names the file.
- **Cause:** Such a file had no precopy; see [the design](../partial-results.md#results-that-were-never-synced).
- **Fix:** Partial. A commit saves an empty placeholder. The recovery, the report and `mayfly verify` name the result, and a job that
  continues it fails with 123. The rest cannot be told from a temporary file that the job abandons or a task that it repeats.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_continuation_of_a_result_that_was_never_synced_is_partial` and
  `test_unsynced_result_is_named_until_it_is_written_again`; seen to fail without the fix.
  `test_resumed_job_fails_for_a_result_that_was_never_synced` is expected to fail.
- **Cost:** One empty file and one journal line for each such result, once. A job that repeats its task with `>>` or with `O_RDWR | O_EXCL` fails too.
- **Failed attempts:** The first fix failed every file that was created without `O_TRUNC`, and so a Fortran program that repeats its task, as an
  independent tester (a model) showed. A write at offset 0 now counts as a repetition, although it may only update a header.
  Reasoned and rejected: exempting only the files of `mkstemp`. A log or a temporary file whose name has the process
  or job id is also open at each commit and never created again, so every restart of such a program would fail.
