# The exit of a process with many open files blocks all reads on its node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** at the first exit with 3,000 files, while ten files were being followed.
- **Cause:** RELEASE requests filled the kernel's 256 background slots and waited for invalidations, which
  waited for READs behind them.
- **Fix:** RELEASE never waits for an invalidation; OPEN does.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_reads_continue_while_a_process_with_many_open_files_exits`;
  not run without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
