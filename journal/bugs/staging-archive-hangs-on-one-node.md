# One node's hung archive client cost most results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 46 of 60 results were given up, although the other nodes could write (3 of 3 runs).
- **Cause:** The node kept its lease, so its attempts were awaited for ever.
- **Fix:** If no archive call of a node returns for 15 s while the coordinator's do, it abandons its copies and
  refuses work. Their pending calls are fenced like those of an evicted node, so a wrong verdict only repeats work.
  [The coordinator](staging-archive-hangs-on-coordinator.md) is not covered.
- **Test:** `FinalStageOutTest.OtherNodesWriteForOneWhoseCallsHang`; it fails without the fix.
- **Cost:** none.
