# The empty result of a worker that dies from `SIGPIPE` counts as closed

State: open

- **Found by:** a developer (a model), as the cost of [another fix](staging-empty-log-fails-job.md).
- **Symptom:** The worker has inherited the descriptor, and dies from `SIGPIPE`, or is terminated without an `execve`
  since its `fork`, before its first write. The empty file is `ok`, without a warning.
- **Cause:** The daemon cannot tell it from the empty log of a pipeline or a pool.
- **Fix:** None was tried. `WriterProcesses::classify_flush` could add a warning.
- **Test:** `tests/cluster/staging/test_empty_logs.py::test_empty_result_of_a_worker_that_died_from_sigpipe_is_partial`,
  expected to fail.
