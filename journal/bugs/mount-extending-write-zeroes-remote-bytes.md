# A write beyond the end turns another node's closed bytes into zeros

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** with the page mapped, in 10 of 10 runs.
- **Cause:** the kernel zeroes the page between its outdated size and the write, and the merge took the zeros
  for stores.
- **Fix:** a READ records which bytes lay beyond the kernel's measured size, and a zero there is no store.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_write_beyond_the_kernels_size_keeps_the_bytes_before_it`;
  it also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
