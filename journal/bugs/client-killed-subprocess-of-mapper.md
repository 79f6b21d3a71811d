# A killed child of `fork` and `exec` can make its parent's complete mapped file partial

State: fixed

- **Found by:** a developer (a model), while fixing [another bug](client-killed-child-mapper.md).
- **Symptom:** A Python program mapped a result, closed its descriptor, killed a subprocess, and then completed the
  file. The job exited with 123 and did not publish the file.
- **Cause:** The child closes its descriptors before `execve`, while it has the parent's mapping.
  [The search at a close](client-close-of-duplicate.md) records it as a mapper, and no request shows the `execve`. The
  parent's next writeback is attributed to the dead child.
- **Fix:** A child of `vfork`, which shares its parent's memory as `kcmp` shows, is no mapper. For a child of `fork`, the
  daemon reads `PF_FORKNOEXEC` from `/proc/PID/stat`: 1 ms after the close, then at doubling intervals for 16 s, and when
  it finds the child dead. An `execve` ends the record. [One case stays open](client-reaped-subprocess-of-mapper.md).
- **Test:** `test_killed_subprocess_of_a_mapper_marks_nothing` and `test_killed_subprocess_with_its_own_mapping_is_detected`
  in `tests/cluster/staging/test_killed_writers.py`.
- **Cost:** One `kcmp` and two reads of `/proc` at a close that leaves a mapping, and 14 more reads for a forked process.
