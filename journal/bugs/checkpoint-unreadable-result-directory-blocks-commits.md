# A directory with mode 0300 among the archive's results blocks all commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Each precopy for that directory failed with `EACCES`, so nothing was committed.
- **Cause:** A pass wrote into every directory that its owner can write, but cannot sync one that it cannot open.
- **Fix:** Unless the owner has all permissions, a hidden directory stands in for it, as for a read-only one. A recovery
  adds them while it publishes.
- **Test:** `tests/cluster/staging/test_archive_permissions.py::test_unreadable_result_directory_does_not_block_commits`; it
  fails without the fix.
- **Cost:** None.
