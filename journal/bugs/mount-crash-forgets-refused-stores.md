# After a crash of its node, a refused mapping that is read and removed does not fail the job

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A full store refused a `numpy.memmap` whose writer exited without `flush()`. Its daemon was killed, and the
  job copied and removed the file. The archive got 19 to 20 MiB of zeros, with exit code 0 (2 of 2 runs). Without the kill
  the job exits with 125.
- **Cause:** `PageCache::unreported_writeback_files_` is only in that daemon's memory, and the replicated damage mark ends
  with the file.
- **Fix:** None was tried, for lack of time. The record has to be replicated and to outlive the file.
- **Test:** `test_removed_file_fails_the_job_after_a_crash_of_its_writers_node` in `tests/cluster/test_damaged_files.py`,
  an expected failure.
- **Cost:** None.
