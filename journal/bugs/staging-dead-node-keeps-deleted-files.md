# `recover` brings back deleted files that a dead node had saved

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** They return however long ago the job deleted them.
- **Cause:** Only the node that made a precopy knows when to remove it.
- **Fix:** Records name their writer. Once three passes have saved everything again after an eviction, the leader writes
  a takeover record, and a recovery ignores the earlier records of evicted writers. Those of files that were open again,
  and those that a commit may need, still count.
- **Test:** `tests/staging/committed_results_test.cc`, `ItsDeletedResultsStayOnlyUntilTheNextCommit`;
  `tests/cluster/test_staging_known_bugs.py::test_recovery_omits_files_deleted_after_the_death_of_their_node`.
- **Cost:** A node that rejoins copies its files again. No takeover happens while over 32 results are open again, or one
  cannot be saved.
