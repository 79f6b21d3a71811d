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
  Further options, each rejected by reasoning:

  | Option | Why not |
  |---|---|
  | Create temporary files in a scratch directory of the job, and rename them | A file takes its group, default ACL and Lustre layout from the directory in which it is created |
  | `O_TMPFILE` in the destination | The NFS client has no `tmpfile` operation, and the `linkat` is as unfenced as the create |
  | Fill each directory under a temporary name | An existing directory cannot be replaced, and a rename does not revoke a resolved path or a descriptor |
  | Set attributes through a descriptor that the successor revokes | Linux has no `revoke`, and `chmod` and `utimensat` take no condition |
  | A failed line in the report | The report ends before the node resumes, and a paused node looks like a dead one. Every stage-out that loses a node would fail, although all its files are right |

  A late `chmod` only adds the owner's permissions and the marker of an unfinished directory, or sets the final mode. The next
  stage-out removes that marker.
