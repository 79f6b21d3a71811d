# A subprocess that is killed and reaped at once can make its parent's complete mapped file partial

State: open

- **Found by:** a developer (a model), as the rest of [another bug](client-killed-subprocess-of-mapper.md).
- **Symptom:** Exit code 123 for a complete file. The child of `fork` must close a descriptor of the mapped file, call
  `execve`, and be killed and reaped before the daemon's next look at `/proc`. That takes as long as the time from the
  close to the `execve`.
  Python's `subprocess` is affected only with `preexec_fn` or the like, or if the daemon may not call `kcmp`.
- **Cause:** No request shows the `execve`, and a pidfd keeps only the exit status of a reaped process.
- **Fix:** None.
- **Test:** The case `late_execve` of `test_killed_subprocess_of_a_mapper_marks_nothing` in
  `tests/cluster/staging/test_killed_writers.py`, an expected failure. It is a race, so it is not strict.
- **Cost:** None.
- **Failed attempts:** Reasoned and rejected: ignoring a child that has ended without a writeback. A writeback [can follow
  the reaping](client-killed-mapper-is-reaped-early.md), so that would turn this error into a silent loss.
