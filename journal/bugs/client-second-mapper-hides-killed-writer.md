# A second mapping of a file hid the death of the process that had mapped it first

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Two workers of one node mapped one output. The first was killed with its descriptor open, and the
  file was published without a warning, with exit code 0. So was the file of a killed child that had inherited a
  mapping and its descriptor, and of a killed process that had only buffered its data.
- **Cause:** Linux sends all writebacks of an inode through the handle that was mapped last, so only its opener
  counted as a writer.
- **Fix:** The opener of a writable handle is always a writer. After a writeback, so is every process that holds an
  `O_RDWR` descriptor of the file on that node.
  [A later fix](client-idle-holder-counts-as-writer.md) limits that.
- **Test:** The cases `first_mapper`, `inherited_mapping` and `buffered` in `tests/cluster/staging/test_killed_writers.py`;
  they fail without the fix.
- **Cost:** A killed process that had opened a result for writing and changed nothing makes it partial too.
