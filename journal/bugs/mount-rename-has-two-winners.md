# The same `rename` succeeds on several nodes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 62 of 2,000 tasks that three nodes claimed by `rename` had several winners.
- **Cause:** if another node's rename falls between the kernel's two lookups, both names have one inode, and
  `vfs_rename` returns 0 without a request.
- **Fix:** a lookup fails with `ESTALE` if the thread's previous request found the same file under a name that
  it has lost since. The kernel then repeats the call. That check was
  [later replaced](mount-rename-to-outdated-name-has-two-winners.md).
- **Test:** `tests/cluster/semantics/test_rename_races.py::test_one_of_concurrent_equal_renames_succeeds`; seen to
  fail without the fix.
- **Cost:** not measured. Threads outside the daemon's PID namespace are [not covered](mount-hidden-renames-have-two-winners.md).
