# Before Linux 6.15, the half file of a killed preloaded mapper counted as complete

State: fixed

- **Found by:** an independent tester (a model), as the default case of [another bug](client-killed-mapper-on-old-kernels.md).
- **Symptom:** after `mmap`, `close`, stores and `SIGKILL`, the file got its name without a warning.
- **Cause:** the daemon asked /proc for the exit status, which is gone once the process is reaped.
- **Fix:** the library already listed its writable mappings in its session. It now also follows `mremap`, and announces an exit or
  `execve`. A listed mapping of a process that has gone without that announcement means a kill. A writeback
  marks the file if it follows that kill, and precedes the release of the process's handle. So does an earlier, unsynced one, if no other
  process of the node had the file open with `O_RDWR`. A second such tester showed the need: a `stat` writes the pages back.
- **Test:** `tests/cluster/page_cache/test_old_kernels.py::test_killed_preloaded_mapper_is_detected_on_an_old_kernel`.
- **Cost:** version 9 of the client protocol. If such a process is reaped first, its termination or its exit through an inline system
  call counts as a crash. A FLUSH at its death still shows the signal, so that does not concern Python, which keeps a descriptor.
- **Failed attempts:** to spare a probe of each such process at each writeback, the first version marked any file with unsynced stores at the
  session's end. An independent tester (a model) showed that a terminated reader then made another process's result partial: see
  `test_killed_reader_of_a_mapping_marks_nothing` in `tests/cluster/staging/test_killed_writers.py`.
  Discarding the evidence at any release would lose it, since the release of the closed descriptor can precede
  the dying process's writebacks.
  The second version probed every process with a listed mapping. A third such tester showed that a writeback between a reader's death and the
  FLUSH of its descriptor then failed 14 to 19 of 20 complete results. Only a process that has closed a descriptor of the file is probed now:
  see `test_writeback_during_the_exit_of_a_terminated_reader_marks_nothing`.
