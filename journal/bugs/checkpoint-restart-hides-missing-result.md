# After SIGTERM, the restart did not name a synced result that the commit lacked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job exited with 0, and nothing mentioned the file (3 of 3 runs).
- **Cause:** The list was in the precopy directory, which the final stage-out removed.
- **Fix:** The manifest has the warning too. The last commit refreshes it.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartAfterAFinalStageOutNamesTheResultThatTheCommitLacks`;
  seen to fail without the fix.
- **Cost:** A new field in the manifest.
