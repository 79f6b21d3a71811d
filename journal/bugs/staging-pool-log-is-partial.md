# A log or lock file is partial if a signal ends one of its holders

State: open

- **Found by:** an independent tester (a model); see [the check of a night](../night-check.md).
- **Symptom:** The job exits with 123 without a fault. A log that the workers of a `with multiprocessing.Pool()` have
  written is partial in some runs, because the pool's `SIGTERM` races with their exit. An empty log or lock file is
  partial if a holder is terminated after an `exec`, as in a `spawn` pool, or if its opener dies from `SIGPIPE`
  (`command 2> log | head`).
- **Cause:** These files look like the half result of a terminated worker; see [the design](../partial-results.md).
- **Fix:** None. Counting a terminated appender as closed could publish half of a `>>` result. The pool's `close` and
  `join`, or `--allow-unclosed`, avoid it.
- **Test:** `tests/cluster/staging/test_empty_logs.py::test_log_is_complete_despite_the_signal_of_a_holder`, expected to
  fail.
