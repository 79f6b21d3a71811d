# After another node moves a directory, `..` and `getcwd` can be wrong

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run, for a descriptor or working directory from before the move. [The
  manual](../../docs/semantics.md#cached-directories) has the related limits. A `rename` of the old parent into
  it gives `EINVAL`.
- **Cause:** the kernel answers both from its dentries, without a request.
- **Fix:** none. [An empty listing](mount-moved-directory-is-listed-as-empty.md) through such a descriptor is fixed.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_parent_follows_another_nodes_move` and
  `test_rename_into_a_directory_that_another_node_has_moved_out`; expected failures.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/namei.c`: `follow_dotdot` uses `dget_parent`.
