# Unlinked files of a silently dead node keep their space

State: open

- **Found by:** the simulator.
- **Symptom:** The space of a file that the node had open returns only at the restart of that node, or if the file
  is truncated before its unlink. A full store refuses writes meanwhile. After two failures at once it applies to
  [all older files of some shards](../reader-grants.md).
  It also applies to a file that the node used in its last second.
- **Cause:** The node may only be paused, and would then lose its open files.
- **Fix:** None is possible within the store. Up to any moment, the other nodes receive the same messages from a
  dead node as from a paused one, so a rule that frees the file in one case frees it in the other.
- **Test:** `ExpectedFailureTest.UnlinkedFileOfASilentlyDeadNodeReturnsItsSpace` in `tests/unit/fs`.
  It also fails `RandomFaultsTest` in `tests/unit/s3` for 3 of 300 seeds, none of which the test runs.
- **Cost:** None.
- **Failed attempts:** Freeing them when space was short [lost temporary files](mount-pause-loses-unlinked-file.md).
