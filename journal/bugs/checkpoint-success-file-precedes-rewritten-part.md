# A restart can publish a `_SUCCESS` file beside an earlier version of a part

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** After the last commit, the part is rewritten in place, and `_SUCCESS` is created. The job is killed
  within 16 s.
- **Cause:** A pass counted as complete although it had deferred the copy of a file that keeps changing.
- **Fix:** The pass that confirms new entries defers no copy.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `SuccessFileDoesNotPrecedeARewrittenPart`.
- **Cost:** With a checkpoint, a result that keeps changing is copied in every pass while other files are being added.
