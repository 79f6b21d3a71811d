# After a restart or the leader's death, a removed generation fills the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The archive had space for two generations, and the program removed the older one after each marker. After
  a restart or the death of the drain's leader nothing was committed, and the job exited with 123 (3 of 3 runs each).
- **Cause:** Only the leader's memory had the list of the [removed files that a commit
  keeps](checkpoint-removed-part-is-committed-beside-marker.md).
- **Fix:** Their manifest entries have the field `retained`. A restart keeps it for unchanged files. Such a file is
  still removed first only if the archive is full and the next marker's cut lacks it.
- **Test:** `SuccessorOfTheLeaderFreesARemovedGeneration` in `tests/unit/staging/declared_marker_test.cc`;
  `tests/cluster/staging/test_archive_faults.py::test_restart_frees_a_removed_generation`.
- **Cost:** An optional field, and one more manifest for each generation. A removal that no round has recorded before
  the fault, which takes 200 ms, counts like one that follows the next marker: that commit needs space for three
  generations.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
