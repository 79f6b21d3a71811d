# Replacing an earlier result by a directory, or the reverse, fails every later attempt

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** The attempt exits with 123, and each restart with 122: 10 of 10 combinations of direction and ending.
- **Cause:** A removed result stays in the archive, and neither the stage-out nor the recovery replaces an entry of the other
  type.
- **Fix:** Once its removal is committed, both move the old entry to `.mayfly-partial/*-replaced-type`, and its lines are
  dropped. Before that, a restart sets the new entry aside; the failed attempt itself still exits with 123.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_result_is_replaced_by_the_other_type`; seen to fail
  without the fix.
- **Cost:** A recovery, and a resumed job's final stage-out, make one more `stat` for each directory. While such a directory
  exists, each carried line costs one.
- **Failed attempts:** None.
