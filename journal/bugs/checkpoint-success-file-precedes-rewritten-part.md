# A restart can publish a `_SUCCESS` file beside an earlier version of a part

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** After the last commit, the part is rewritten in place, and `_SUCCESS` is created. The job is killed
  within 16 s.
- **Cause:** A pass counts as complete although it has deferred the copy of a file that keeps changing.
- **Fix:** None. Passes would have to report the deferred files; one busy file would then withhold all later results.
- **Test:** `tests/staging/committed_results_test.cc`, `SuccessFileDoesNotPrecedeARewrittenPart`, expected to fail.
- **Cost:** None.
