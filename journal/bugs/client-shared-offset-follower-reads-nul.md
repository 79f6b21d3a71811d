# A follower read NUL bytes from a log that a parent and its child wrote through one descriptor

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 47 MB of NUL in 160 MB, in every run.
- **Cause:** The child wrote beyond a range that the parent had [reserved](client-read-moves-shared-offset.md) and
  not yet written.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `ReadAtTheEndDoesNotMoveASharedOffset` in `tests/unit/preload/transparency_test.cc`. It covers the
  reservation, and failed without the fix.
- **Cost:** See that entry.
