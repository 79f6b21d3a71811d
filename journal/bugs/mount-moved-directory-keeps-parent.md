# After another node moves a directory, `..` and `getcwd` can be wrong

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run, for a descriptor or working directory from before the move. [The
  manual](../../docs/semantics.md#cached-directories) has the related limits. A `rename` of the old parent into
  it gives `EINVAL`. By reasoning, it is listed as empty through such a descriptor if its move coincides with [the repetition
  of an `rmdir` or `rename`](mount-moved-directory-is-listed-as-empty.md).
- **Cause:** the kernel answers both from its dentries, without a request.
- **Fix:** none.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_parent_follows_another_nodes_move` and
  `test_rename_into_a_directory_that_another_node_has_moved_out`; expected failures. The empty listing has none and was
  never observed: another node must move the directory between the kernel's lookup and its request in both attempts of one
  system call, and a test cannot stop the call at those points.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/namei.c`: `follow_dotdot` uses `dget_parent`.
