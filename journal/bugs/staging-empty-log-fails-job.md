# An empty log fails a job that has a pool or a pipeline

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `program 2> results/log` exits with 123 if the log stays empty, and the program leaves a
  `with multiprocessing.Pool()` or runs `sort | head`. The last release only warned.
- **Cause:** The death of any holder marks an emptied file that nobody writes, for the sake of `worker > result`. Since
  [terminated writers make a file partial](../partial-results.md), so did every terminated descendant.
- **Fix:** A process that has only inherited the descriptor marks nothing if it dies from `SIGPIPE`, or is terminated without
  an `execve` since its `fork`. Ignoring all terminations would publish the empty file of `timeout 10 worker > result`.
- **Test:** `tests/cluster/staging/test_empty_logs.py`.
- **Cost:** A result stays empty and counts as closed if its worker has inherited it and ends in one of those ways before its
  first write. The workers of a `spawn` pool still mark the log.
