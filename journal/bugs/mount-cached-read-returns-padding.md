# Before Linux 6.6 and without the preload library, a `read` that overlaps a change of the size can return zeros

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 1 of 12 runs of 3 s with three readers, under load, while another node rewrote and shortened
  the file.
  Where calls are hidden, the cached mode and this bug last until Linux 6.17.
- **Cause:** the kernel zeroes the last page while a reader copies it. Also, the daemon waits until that page
  is unreferenced before it changes the size, but a mapped page never is.
- **Fix:** for preloaded processes and the C API, whose [descriptors bypass the page cache](../direct-descriptors.md). Open
  for cached descriptors: those of other programs, and those with `O_DIRECT`, whose short read the kernel completes through
  the page cache. No error is possible there; see the evidence.
- **Test:** `tests/cluster/preload/test_direct_descriptors.py::test_read_bypasses_the_page_cache`, also in the guests. Without
  the library, `tests/cluster/page_cache/test_page_cache_races.py::test_reader_gets_no_zeros_during_remote_rewrites` and
  `test_follower_reads_no_zeros_while_the_file_is_touched` are expected failures in the cached mode.
- **Cost:** see the design.
- **Failed attempts:** following the reading threads through `/proc`. A busy process that had once read the
  file delayed each append by 0.55 to 2.6 s.
  Dropping the page at the new size before a lower size is loaded was designed but not built: 45,000 reads of the
  test's workload in 180 s returned no zero on Linux 7.3, so nothing could show its effect.
- **Evidence:** Linux 6.1: `filemap_read` (`mm/filemap.c`) copies an unlocked page after its last request, so no
  reply can fail it; `truncate_inode_partial_folio` zeroes that page; `fuse_file_mmap` gives `ENODEV` for a
  shared mapping of a direct descriptor.
  The zeros beside a shrinking truncate are those of a local disk: the same loop of `pwrite`, `ftruncate` and `pread` gave zeros in 78
  of 3.0 million reads on this machine's root file system, and in 927 of 1.3 million on tmpfs. For an extension, `filemap_read` takes
  its pages before it loads the size. The only sign of that reference is a failed `POSIX_FADV_DONTNEED`, which a mapping causes too,
  and which an invalidation hides. `fuse_notify_store` cannot fill the page first: it raises the size before it copies.
