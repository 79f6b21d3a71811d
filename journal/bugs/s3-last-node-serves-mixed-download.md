# After one of two nodes dies, a GET mixes two versions and changed data keeps its ETag

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The other node overwrites a file during a download, and is killed before its close. Every run.
- **Cause:** The last node cannot store that the writer has gone, so it hides it from the attributes, and it
  left the ctime as it was.
- **Fix:** Downloads compare the count of registrations. The last node reports a ctime that is 1 ns later if
  it hides a writer, which changes the ETag.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_last_node_notices_writes_of_dead_node`, which failed without
  the fix.
- **Cost:** None.
- **Failed attempts:** Reasoned and rejected: an ETag that includes `has_writer` or `sync_count` would change
  after a close had returned, and fail a reader's `If-Match`.
