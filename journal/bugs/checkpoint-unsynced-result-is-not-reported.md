# A resumed job succeeds without a result that was never closed or synced before a kill

State: open

- **Found by:** a developer (a model), from the design.
- **Symptom:** The program has written a result, and commits while it is open. All nodes are then killed. If the resumed job does
  not write that file again, it exits with 0, and neither its output nor its report names the file.
- **Cause:** Such a file has no precopy, and only a precopy is withheld; see [the design](../partial-results.md).
- **Fix:** None. Withholding every such file would fail each restart of a program that uses `mkstemp`.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_fails_for_a_result_that_was_never_synced`,
  expected to fail.
- **Failed attempts:** Reasoned and rejected: exempting only the files of `mkstemp`. A log or a temporary file whose name has the process
  or job id is also open at each commit and never created again, so every restart of such a program would fail.
