# In a full store an append of at most 1020 KiB could be split around another node's append, without an error

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of about 5,300 records of 900,000 bytes, from three nodes that repeat the rest after a short count, as stdio
  does, while files are deleted. None of about 2,300 on 0.1.0, so it was probably a regression of
  [the exact count](core-short-append-stores-beyond-count.md). 0.1.0 kept the prefix too, but gave `ENOSPC`.
- **Cause:** `append_bytes` (`src/frontend/fuse/operations/file_operations.cc`) returned the prefix before a refused chunk as a short count. If space
  was freed and another node appended before the rest followed, no call failed.
- **Fix:** before its first piece, an append asks the shard of each later piece for space (`CheckWriteSpace`), and fails as a
  whole if there is none. A later piece is then admitted like an overwrite, from the re-protection reserve if necessary.
  If that is exhausted too, the call returns the exact count, and the descriptor's next `write`, `fsync` or `close` fails.
- **Test:** `test_atomic_append_in_a_full_store_returns_no_short_count` in `tests/cluster/semantics/test_short_writes.py`;
  `FullStoreTest.AppendAcrossChunksIsRefusedAsAWhole` and `AdmittedAppendIsCompletedFromTheReserve`;
  `HiddenWriteErrorsTest.RestOfAnAtomicAppendFails`.
- **Cost:** one more round trip for an append that crosses a chunk boundary. The check reserves nothing, so the appends that
  are in flight when a node fills can each take up to 1 MiB of its reserve.
