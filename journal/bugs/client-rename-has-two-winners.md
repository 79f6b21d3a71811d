# Several preloaded processes on different nodes succeeded with the same `rename`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** When three nodes claimed tasks by renaming them.
- **Cause:** The library repeated a refused rename through the kernel. If another node's rename falls between the
  kernel's two lookups, both names have one inode, and it reports success without a request.
- **Fix:** The libraries first try `RENAME_NOREPLACE`, which then gives `EEXIST`; the plain call that follows finds
  no source. By itself this covers only a target that did not exist.
- **Test:** `RenameOnTwoNodesHasOneWinner` in `tests/unit/preload/fast_path_test.cc`. Its one run without the fix passed;
  the tester's case now has one winner for each of 2,000 tasks.
- **Cost:** One more lookup for each rename, and a refused attempt if the target exists.
