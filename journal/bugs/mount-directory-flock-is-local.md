# Without the preload library, `flock` on a directory does not exclude other nodes

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run. After another node has moved the directory, it does not even exclude its own node.
- **Cause:** `fuse_dir_operations` has no `flock`, so the kernel locks its own inode without a request. A
  moved directory gets a second inode.
- **Fix:** none in the mount.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_directory_flock_excludes_another_node`; an expected
  failure.
- **Cost:** none.
- **Evidence:** Linux 6.12: `fuse_dir_operations` (`fs/fuse/dir.c`) and `flock` (`fs/locks.c`). There is no
  request to fail.
