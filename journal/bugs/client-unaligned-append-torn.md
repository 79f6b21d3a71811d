# A preloaded append of 1 MiB from one unaligned buffer was torn

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Records of three nodes were interleaved.
- **Cause:** The buffer spans 257 pages, and a request holds 256. It came in with [real
  descriptors](../real-descriptors.md).
- **Fix:** `write`, `pwrite`, their vector forms and `mayfly_pwrite` copy such an append to an aligned buffer.
- **Test:** `UnalignedAppendOfTheMaximumLengthIsAtomic` in `tests/unit/preload/fast_path_test.cc`. It was not run without
  the fix; the tester's case passes now.
- **Cost:** One copy of an unaligned append of over 1,020 KiB.
