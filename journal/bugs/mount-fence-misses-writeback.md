# The holder of a revoked lock overwrites acknowledged updates through a mapping

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 4 of 4 runs, without any error.
- **Cause:** the fence was checked for the writeback's handle and for the daemon's own thread.
- **Fix:** a writeback is checked against all locks of its file, and of every session that has the file open
  for writing.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_fenced_writeback_fails_its_writer_and_the_stage_out_only`;
  seen to fail without the fix.
- **Cost:** a fence also fails other sessions' writebacks of that file on its node.
