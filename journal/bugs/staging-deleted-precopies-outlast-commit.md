# A dead node's precopies of deleted files outlast the next commit

State: fixed

- **Found by:** a unit test.
- **Symptom:** Beside open results, a restart publishes files that were deleted before the last commit.
- **Cause:** The leader unlinks such precopies after a round of three passes that precedes a commit, and keeps its first
  round until then. If the archive had failed a file in that round, its precopy stayed, although the file was deleted since.
- **Fix:** With a checkpoint, a pass in which a closed file fails is no part of a round.
- **Test:** `tests/unit/staging/evicted_precopies_test.cc`, `RecoveryOmitsDeletedFilesAndKeepsThoseThatAreOpenAgain`, which
  failed once another lookup had shifted the passes.
- **Cost:** None.
- **Failed attempts:** None.
