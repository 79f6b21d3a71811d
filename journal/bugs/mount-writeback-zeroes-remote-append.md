# A writeback turns another node's closed append or `numpy.memmap` slab into zeros

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** a node updates a mapped header after another node has extended the file in the same page: 10 of
  10 runs. With two slabs of a `numpy.memmap`, 352 flushed elements became 0.
- **Cause:** the page's base had bytes beyond the kernel's size. The kernel zeroes those at a writeback, and
  the merge took the zeros for stores.
- **Fix:** a READ records which bytes lay beyond the kernel's measured size, and a zero there is no store.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_writeback_keeps_the_bytes_beyond_the_kernels_size`; seen
  to fail on 505736a.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
