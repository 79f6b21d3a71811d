# `fstat` of an `O_PATH` descriptor, or of an old FIFO, gives `ESTALE` after the unlink

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** every run.
- **Cause:** the kernel sends no OPEN for either, so nothing keeps the inode.
- **Fix:** none.
- **Test:** `tests/cluster/semantics/test_fuse_limits.py::test_path_descriptor_outlasts_an_unlink`; an expected failure.
- **Cost:** none.
- **Failed attempts:** reasoned and rejected. Answering from the attributes of the last lookup would turn the error
  into a wrong size. Keeping each inode until the kernel's FORGET would make every node that has looked a file up
  hold its space after the unlink.
- **Evidence:** Linux 6.12, `fs/open.c`: `do_dentry_open` returns early for `O_PATH`.
