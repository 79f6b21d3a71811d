# `recover` brings back deleted files that a dead node had saved

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** They return however long ago the job deleted them.
- **Cause:** Only the node that made a precopy knows when to remove it.
- **Fix:** Records name their writer. Once three passes have saved everything again after an eviction, the leader writes
  a takeover record, and a recovery ignores the earlier records of evicted writers, unless a commit may need them.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ItsDeletedResultsStayOnlyUntilTheNextCommit` and
  `EvictedWritersPrecopyOfAFileThatIsBeingRewrittenStays`;
  `tests/cluster/staging/test_staging_known_bugs.py::test_recovery_omits_files_deleted_after_the_death_of_their_node`.
- **Cost:** A node that rejoins copies its files again. No takeover happens while a result
  [is open again](staging-open-result-keeps-deleted-files.md), or cannot be saved.
- **Failed attempts:** Exempting the names of open files lost the only copy of one that had also been renamed. An
  independent tester (a model) found that.
