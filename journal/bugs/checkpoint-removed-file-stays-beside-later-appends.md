# A commit has a removed file beside later appends

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The program wrote `model2`, rewrote its marker, removed `model1` and appended to a log. Until the next
  marker the commit has both `model1` and the append, a state that never existed.
- **Cause:** Since [the fix for incremental checkpoints](checkpoint-removed-part-is-committed-beside-marker.md),
  `MarkerPolicy::amend_cut` keeps a removed file that the marker may need, but still commits appends.
- **Fix:** A cut that keeps a removed file also keeps the sizes that the other files have in the cut before it. After a
  failure, the logs that have grown since go to the partial directory, as any uncommitted change does.
- **Test:** `AppendIsNotCommittedWithoutTheRemovalBeforeIt` in `tests/staging/declared_marker_test.cc`. It replaces
  `RemovalOfAnEarlierFileLeavesNothingUncommitted`, which required the mixed state.
- **Cost:** Such a job exits with 123 in place of COMMAND's code, and its restart lacks those lines. That also holds for
  lines that precede the removal, because no round lies between them.
- **Failed attempts:** Committing the removal once an append has followed it was rejected without a trial: a program
  that logs while it rewrites a part would lose that part.
