# A parent and its child that read one descriptor got some records twice and others never

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** About 420 of 20,000 each, with `O_RDWR`, in every run.
- **Cause:** The library reserved a range by advancing the kernel's offset by the buffer's length, and moved it back
  after a short transfer.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `ReadersOfOneOffsetGetEachByteOnce` in `tests/unit/preload/transparency_test.cc`. It guards the remaining use
  of the offset, with `O_RDONLY`, and passed before too. `ReadAtTheEndDoesNotMoveASharedOffset` failed without the
  fix.
- **Cost:** See that entry.
