# The death of a child that had mapped an inherited descriptor went unnoticed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A forked, preloaded child mapped an inherited descriptor and stored half of the file. The file was published with exit code 0 if
  the child closed the descriptor and got `SIGKILL` after a `cat` of the file, or kept the descriptor and got `SIGTERM`.
- **Cause:** A writeback names no process. The daemon guessed that it was the opener's if the file had only one, and judged no other process by it.
- **Fix:** A writeback belongs to the only process whose session reports a writable mapping of the file, unless an opener may have an unreported one.
  That process is a writer until a sync or its `munmap`, at a release as well as at the FLUSH of its exit. The library now keeps a mapping listed
  until `munmap` has returned, so that the writeback of that call is not taken for another process's. An idle preloaded opener no longer hides a death.
- **Test:** The cases `child`, `child_with_descriptor`, `dirty_child_with_descriptor` and `beside_idle_opener` in `tests/cluster/staging/test_killed_mappers.py`, in both cache modes.
  Its cases in `COMPLETE` have the deaths that must mark nothing.
- **Cost:** A pool that terminates its only mapper of a file, with unsynced stores, now makes the file partial also if the descriptor was inherited.
- **Failed attempts:** Taking an opener without a session for a plain process missed every case, because `open` alone creates no session. The flag that the
  library adds to an `open` tells them apart. Withdrawing a report before `munmap` blamed a killed reader for the unmapping process's stores in 4 of 4 runs.
