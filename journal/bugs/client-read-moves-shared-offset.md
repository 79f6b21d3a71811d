# A `read` at the end of a file moved a shared offset

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A child's writes landed at wrong offsets while its parent followed the log: 60 KB of NUL bytes in a
  log of 49 KB, in every run.
- **Cause:** The library reserved a range by advancing the kernel's offset by the buffer's length, and moved it back
  after a short transfer.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `ReadAtTheEndDoesNotMoveASharedOffset` in `tests/unit/preload/transparency_test.cc`. It failed without the
  fix.
- **Cost:** See that entry.
