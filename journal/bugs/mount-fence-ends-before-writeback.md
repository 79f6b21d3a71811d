# A store under a revoked lock file lands after the unlock

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run. The fence also failed `stat` of a mapped file, and the writebacks of other sessions
  if the holder had their file open with `O_WRONLY`.
- **Cause:** an unlock wrote back only the locked file. The comparison of pages read as the caller, and every
  writable handle counted as a mapper.
- **Fix:** all mapped files are written back before a fence ends. Pages that cannot be compared are dropped,
  and `O_WRONLY` handles do not count.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_fenced_writeback_fails_its_writer_and_the_stage_out_only`;
  not run without the fix.
- **Cost:** not measured.
