# A node that resumes after a stage-out can change a directory's mtime or mode

State: open

- **Found by:** a developer (a model).
- **Symptom:** It completes the one system call that it had decided on. No file changes.
- **Cause:** The archive cannot refuse an evicted node.
- **Fix:** none is known: POSIX has no way to fence a create in, or a `chmod` of, a directory that stays in use.
- **Test:** `tests/cluster/staging/test_staging_known_bugs.py::test_resumed_node_leaves_the_mtime_of_a_directory_alone`, an
  expected failure.
- **Cost:** none.
- **Failed attempts:** Reasoned and rejected. The resumed node cannot restore the mtime: the store may be gone, and a later
  writer may have changed the directory. A path through a fence that the successor removes needs a `mkdir` or `symlink`
  in the destination that is itself unfenced, and an NFS client resolves that path in its cache.
