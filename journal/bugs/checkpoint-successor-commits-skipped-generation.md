# A new leader commits a generation whose result was removed unsaved

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The removal proceeds after `--io-timeout`, and the leader dies before the next marker. The restart
  resumes without that result.
- **Cause:** Only the leader knew that the generation was skipped. Its successor still had the cut.
- **Fix:** The removal proceeds only once the holders of the plan have revoked the cut.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `SuccessorDoesNotCommitASkippedGeneration`.
- **Cost:** None.
