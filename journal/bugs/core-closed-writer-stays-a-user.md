# A file that a node closed during its eviction kept its space after that node's silent death

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs: the unlink freed nothing, although the file had long been closed.
- **Cause:** The eviction listed the writer as a user. The rejoined node left only the lists of files that it still
  had open.
- **Fix:** It also leaves those of files whose close or create was in flight.
- **Test:** `OrphansTest.SilentlyDeadNodeDoesNotKeepAFileThatItClosedDuringAnEviction` in `tests/unit/fs`.
- **Cost:** Two requests for each such file at a rejoin.
