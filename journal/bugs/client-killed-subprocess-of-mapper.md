# A killed child of `fork` and `exec` can make its parent's complete mapped file partial

State: open

- **Found by:** a developer (a model), while fixing [another bug](client-killed-child-mapper.md).
- **Symptom:** A Python program mapped a result, closed its descriptor, killed a subprocess, and then completed the
  file. The job exited with 123 and did not publish the file.
- **Cause:** The child closes its descriptors before `execve`, while it has the parent's mapping.
  [The search at a close](client-close-of-duplicate.md) records it as a mapper, and no request shows the `execve`. The
  parent's next writeback is attributed to the dead child.
- **Fix:** Only for `vfork`, which Python's `subprocess` and `posix_spawn` use: a child that shares its parent's memory,
  as `kcmp` shows, is no mapper. Ignoring every inherited mapping would turn this error into a silent loss for a child
  that does store into one.
- **Test:** `test_killed_subprocess_of_a_mapper_marks_nothing` in `tests/cluster/test_killed_writers.py`. Its case `fork`
  is an expected failure.
- **Cost:** One `kcmp` and one read of `/proc/PID/status` at a close that leaves a mapping.
