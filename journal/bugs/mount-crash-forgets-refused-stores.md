# After a crash of its node, a refused mapping that is read and removed does not fail the job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A full store refused a `numpy.memmap` whose writer exited without `flush()`. Its daemon was killed, and the
  job copied and removed the file. The archive got 19 to 20 MiB of zeros, with exit code 0 (2 of 2 runs). Without the kill
  the job exits with 125.
- **Cause:** Only that daemon's memory recorded that no sync had returned the error, and the replicated damage mark ended
  with the file.
- **Fix:** The inode lists the nodes with such a writeback. A read of the file returns only once the inode has recorded it,
  and the entry in the shard's index of damaged files then outlasts a truncate and the inode. A mark that times out counts
  as read, because other nodes do not report the reads that precede it.
- **Test:** `test_removed_file_fails_the_job_after_a_crash_of_its_writers_node` in `tests/cluster/staging/test_damaged_files.py`,
  and `tests/unit/fs/damage_test.cc`.
- **Cost:** One request for the first read of such a file on a node, and one for the sync that returns the error. Inodes and
  `SetAttributes` have new fields.
