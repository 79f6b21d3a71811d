# A result that is known to be possibly incomplete is `ok` and verifies

State: fixed

- **Found by:** a review of the design (a model).
- **Symptom:** The job exits with 0 and only warns, although a writer was terminated before its close, a later writer has
  changed a dead one's file without truncating it, or a resumed job's `>>` has replaced an earlier attempt's result.
- **Cause:** Each case was a guess that the program had meant it.
- **Fix:** Such a file is partial unless `--allow-unclosed` matches; see [the design](../partial-results.md).
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_only_files_of_killed_writers_are_partial` and
  `tests/cluster/checkpoint/test_unclosed_results.py::test_continued_result_is_partial`.
- **Cost:** Programs that terminate idle writers, or retry a worker on a shared file, need the option.
