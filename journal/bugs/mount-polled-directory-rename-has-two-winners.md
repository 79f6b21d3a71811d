# The same `rename` of a directory succeeds on several nodes while a process polls the new name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 33 and 20 of 1,000 tasks had several winners. The new name was an empty directory in the same parent.
- **Cause:** A regression from [the aliases](mount-rename-to-outdated-name-has-two-winners.md). The poller's lookup recorded
  the directory's own node for the new name, and the table preferred that node to the requested alias.
- **Fix:** A requested alias is always new.
- **Test:** `DirectoryNodesTest.RequestedAliasIsNewAfterAnotherLookupOfTheEntry` in `tests/unit/fuse`. The tester's script then had
  one winner for each of 1,000 tasks.
- **Cost:** None.
