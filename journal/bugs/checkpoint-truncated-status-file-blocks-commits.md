# An open status file that is truncated in each generation blocks all commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 45 generations were committed.
- **Cause:** Each truncation restarted the time after which an open file counts as a log.
- **Fix:** Only a close or sync restarts it.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `OpenFileThatIsTruncatedInEachGenerationBlocksNoCommit`.
- **Cost:** None.
