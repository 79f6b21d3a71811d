# A commit has a removed file beside later appends

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** The program wrote `model2`, rewrote its marker, removed `model1` and appended to a log. Until the next
  marker the commit has both `model1` and the append, a state that never existed.
- **Cause:** Since [the fix for incremental checkpoints](checkpoint-removed-part-is-committed-beside-marker.md),
  `MarkerPolicy::amend_cut` keeps a removed file that the marker may need, but still commits appends.
- **Fix:** None has been tried. Refusing those appends would lose a failed job's last log lines, which
  `RemovalOfAnEarlierFileLeavesNothingUncommitted` requires.
- **Test:** `AppendIsNotCommittedWithoutTheRemovalBeforeIt` in `tests/staging/expected_failures_test.cc`, expected to
  fail.
- **Cost:** None.
