# After two crashes, a renamed file can have its old name again

State: open

- **Found by:** the simulator.
- **Symptom:** Seed 456883 of an earlier build. The `rename` gives `EIO`.
- **Cause:** Both copies of the shard with the new name and the decision were lost before the source learned
  the outcome.
- **Fix:** None is possible: the outcome is lost, and the old name keeps the file reachable.
- **Test:** `ExpectedFailureTest.VisibleRenameIsNotRevertedByTwoCrashes` in `tests/unit/fs`.
  `LostShardTest.FailedRenameLeavesSourceReachable` requires the old name if the rename never reached its target.
- **Cost:** None.
