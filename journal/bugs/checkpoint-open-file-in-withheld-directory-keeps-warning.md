# The warning about an open file in a withheld directory outlasted the rewritten result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The finished job's report still had the line, so `mayfly verify` failed once `.mayfly-partial` was removed.
- **Cause:** The file is set aside within a directory that is set aside, and `find_unpublished_path` removed one prefix.
- **Fix:** It removes both.
- **Test:** `UnpublishedPathTest` in `tests/unit/staging/committed_results_test.cc`.
- **Cost:** None.
