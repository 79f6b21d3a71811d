# One failed writeback makes a whole file unreadable, with its closed data

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run in which a lock on another file was revoked, the other of two nodes paused during
  `msync`, the store was full, or a merge lacked its copy.
- **Cause:** every failure set the mark that refuses all opens and reads.
- **Fix:** only a lost deferred `write` makes a file unreadable. A failed writeback fails its writer, the
  stage-out and the job, and its pages are dropped.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_faults.py::test_fenced_writeback_fails_its_writer_and_the_stage_out_only`;
  seen to fail without the fix. So was
  `test_damaged_files.py::test_failed_writeback_leaves_the_acknowledged_bytes_readable`.
- **Cost:** a flag in the inode.
- **Failed attempts:** waiting 30 s for a read-only store to recover. `msync` on the last node then took 37 s
  to fail, where 15 s are allowed, and reads of the page waited too. So in a store of two, a writeback fails
  during a long pause of the other node, as `write` does.
