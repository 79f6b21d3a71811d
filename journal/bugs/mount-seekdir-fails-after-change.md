# `readdir` after `seekdir` gives `EINVAL` if earlier entries have changed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run that removed an entry before the position.
- **Cause:** an offset holds an index and a checksum of the earlier names, and a listing has no total order in
  which a name could be found again.
- **Fix:** partial. A stream records the hash of each name that it returns, and a new listing omits those before
  the offset. Open for a stream whose record the node has dropped for lack of spare client memory, and for an
  offset from another stream.
- **Test:** `tests/cluster/semantics/test_posix_namespace.py::test_seekdir_resumes_a_listing`;
  `DirectoryStreamTest.SeekFailsIfEarlierEntriesHaveChangedAndNoMemoryIsSpare` has the open case as an expected failure.
- **Cost:** 17 bytes for each slot of a hash table of the listed names, until the directory is closed.
