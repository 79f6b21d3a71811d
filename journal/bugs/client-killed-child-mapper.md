# A killed child that had mapped an inherited descriptor left a half file that counted as closed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The parent opened a result and forked. The child mapped it, closed the descriptor, stored half of the
  data and got `SIGKILL`. The job exited with 0 and published the file without a warning, in 3 of 3 runs.
- **Cause:** [The bound on the cost of a close](client-close-time-is-quadratic.md) skipped the search of `/proc` until
  the opener had closed a descriptor, so the child's mapping was not recorded.
- **Fix:** Such a close reads the caller's mappings. The caller is watched if it has mapped the file and its parent has
  not. Watching every child with a mapping would make [a killed subprocess](client-killed-subprocess-of-mapper.md)
  mark more files, so the death of a child whose parent has a mapping too [stays unseen](client-invisible-writer-deaths.md).
- **Test:** The cases `mapping_of_child` and `killed_subprocess` in `tests/cluster/staging/test_killed_writers.py`.
- **Cost:** One or two reads of `/proc/PID/maps` when a child closes an `O_RDWR` descriptor. With 900 such files,
  starting a subprocess took 0.25 s instead of 0.08 s, on a loaded machine.
