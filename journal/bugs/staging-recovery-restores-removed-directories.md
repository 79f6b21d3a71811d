# A recovery publishes removed directories of a dead node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a node's death, the job removes result directories. Long after that, `mayfly recover` publishes some of
  them, empty.
- **Cause:** A dead writer's directory was kept if any journal had a precopy below it, even one that had been unlinked.
- **Fix:** It is kept only if such a precopy exists.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ItsRemovedDirectoriesAreNotRecovered`. The tester's case failed
  without the fix.
- **Cost:** A `stat` for each precopy of such a directory, until one is found.
- **Failed attempts:** None.
