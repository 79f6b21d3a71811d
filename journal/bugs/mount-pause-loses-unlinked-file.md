# One pause loses an open file that another node unlinks meanwhile, or a temporary file in a full store

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** I/O through the descriptor gives `EIO`, in every run.
- **Cause:** a primary cannot tell a paused node from a dead one, nor a file that the node has open from one
  that it has cached.
- **Fix:** none.
- **Test:** `tests/cluster/test_page_cache_faults.py::test_open_file_outlasts_an_unlink_during_a_pause`; an
  expected failure.
- **Cost:** none.
- **Failed attempts:** keeping each file that a node in its grace period may have held. The descriptor
  survived. But after a silent crash, files that the node had merely read were never freed, and 11 of the S3
  fault tests found leaks. An exact answer needs a replicated record of each open.
