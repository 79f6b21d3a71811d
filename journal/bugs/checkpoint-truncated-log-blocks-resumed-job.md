# A resumed job that truncated its log never committed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 40 generations.
- **Cause:** A truncated file with unsynced writes was never passed over.
- **Fix:** It counts as a log once markers have followed it for 30 s, or sooner if the manifest marks it as one. The
  call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `TruncatedRestoredLogDoesNotBlockCommits`; the tester's own
  case failed before the fix and passes after it.
- **Cost:** Each marker waits for a round.
