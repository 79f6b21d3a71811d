# One line of a log destroys the last whole generation

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An inferred commit mixes two generations, and the program then logs an error. No whole generation
  remains.
- **Cause:** Every commit replaced `.mayfly-checkpoint/previous`.
- **Fix:** A commit that only appends to files of up to 64 MiB adds their old versions to it instead.
- **Test:** `tests/unit/staging/checkpoint_test.cc`, `LineOfALogDoesNotDisplaceThePreviousCommit` and
  `LongerRewriteAdvancesThePreviousCommit`.
- **Cost:** Such a commit reads both versions from the archive.
- **Failed attempts:** Comparing only sizes took growing rewrites for appends. An independent tester (a model) found
  that.
