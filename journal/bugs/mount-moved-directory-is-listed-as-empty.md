# A directory was listed as empty after another node had moved it during a local `rename` or `rmdir`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs. One node renamed `out` to `old` while another replaced or removed `out`. On that node `old` was
  empty for every process, as long as one had a file below it open.
- **Cause:** the daemon applied the request to the name, but the kernel set `S_DEAD` on the inode that it had looked up. The
  lookup of `old` then returned that inode.
- **Fix:** the request is conditional on that directory, and otherwise gives `ESTALE`, so that the kernel repeats the call.
  It does so only once, so a second difference gives `EBUSY`. At first the repetition was unconditional, which left the mark on old
  descriptors after two such races in one call (`RepeatedCallsTest.OnlyTheKernelsDirectoryIsRemovedOrReplaced`).
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_directory_is_listed_after_its_move_beside_a_removal`, and
  `DirectoryNodesTest.DirectoryThatTheKernelHasRemovedOrReplacedGetsAnAlias`.
- **Cost:** none.
- **Failed attempt:** An always conditional repetition gave `EBUSY` for a plain rename to a name that another node had freed: the daemon's
  record of the kernel's entries outlives a lookup that finds nothing. It also gave `EBUSY` to nodes that kept replacing one
  directory. The kernel's mark is right for a directory that is gone, so only one that still exists fails the call.
