# A busy log blocked every commit under a declared marker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With 100 appends a second, 0 of 8 generations were committed.
- **Cause:** A state needed two equal scans, logs included.
- **Fix:** The call that completes a marker waits for a cut; see [checkpoint-cuts.md](../checkpoint-cuts.md).
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `BusyLogDoesNotBlockCommits`; the tester's own case failed
  before the fix and passes after it.
- **Cost:** Each marker waits for a round.
