# A bring-up that failed because of the umask left its state directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without root and with `umask 277`, `mayfly run` exited with 121, and left an empty directory that its
  owner cannot write.
- **Cause:** Only the holder of the lock file removed the directory, and only if that had all permissions of its owner.
- **Fix:** It is also removed if the lock file is refused, and whatever the umask has cleared. The bring-up still fails,
  as `mkdir d && touch d/f` does.
- **Test:** `tests/cluster/staging/test_archive_permissions.py::test_umask_without_write_permission_fails_the_bring_up_cleanly`.
- **Cost:** None.
