# A killed restart of a moved checkpoint could not be repeated

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The next restart failed because the precopy directory was missing, although its results were published.
- **Cause:** The precopy directory found the checkpoint's link through its own, which a move of the checkpoint alone
  breaks. The link then outlasted the directory until the end of the recovery.
- **Fix:** The recovery removes the checkpoint's link first.
- **Test:** `KilledRestartOfAMovedCheckpointCanBeRepeated` in `tests/unit/staging/committed_results_test.cc`.
- **Cost:** None.
