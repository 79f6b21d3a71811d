# Trimming the heap could outlast the lease

State: fixed

- **Found by:** a benchmark.
- **Symptom:** 1.86 s of a lease of 2 s, after 15 million small files were freed.
- **Cause:** `malloc_trim` blocks all allocation for a time that grows with the heap.
- **Fix:** Records, the index and small buffers have their own heap, which returns pages in short steps.
- **Test:** `StoreHeapTest.FreePagesAreReleasedInBoundedStepsAndOnlyOnce` in `tests/unit/base`. It was not rerun
  without the fix.
- **Cost:** Not measured.
