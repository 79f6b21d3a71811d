# A restart publishes a `_SUCCESS` file that was deleted and created again before its parts

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The program removed `_SUCCESS`, wrote a large part and created it again. After a kill during the part's
  precopy, the restart published `_SUCCESS` alone (simulated).
- **Cause:** The recovery took the deleted file's record for a confirmed version that the new precopy had displaced.
- **Fix:** The first record of a file under a name has `first_version`, and displaces nothing.
- **Test:** `RestartDoesNotPublishARecreatedSuccessFileBeforeItsPart` in `tests/unit/staging/committed_results_test.cc`; it
  fails without the fix.
- **Cost:** A new field in the journals.
