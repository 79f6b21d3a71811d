# After another node moves a directory, `..` and `getcwd` can be wrong

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run, for a descriptor or working directory from before the move. [The
  manual](../../docs/semantics.md#cached-directories) has the related limits.
- **Cause:** the kernel answers both from its dentries, without a request.
- **Fix:** none.
- **Test:** `tests/cluster/test_fuse_limits.py::test_parent_follows_another_nodes_move`; an expected failure.
- **Cost:** none.
- **Evidence:** Linux 6.12, `fs/namei.c`: `follow_dotdot` uses `dget_parent`.
