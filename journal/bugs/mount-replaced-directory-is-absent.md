# `opendir` and `chmod` gave `ENOENT` for a directory that `rename` keeps replacing

State: fixed

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** 10 of 10,264 calls while two other nodes replaced the directory; none of 295,148 on a local disk.
- **Cause:** The kernel repeats a call once after `ESTALE`, and the daemon pins what the repeated lookup finds. A
  directory has no handle that keeps it, and `OPENDIR` and `SETATTR` did not use the pinned attributes.
- **Fix:** Both do. The call then counts as having preceded the replacement, which needs an empty directory.
- **Test:** `tests/cluster/semantics/test_posix_namespace.py::test_directory_is_never_absent_while_rename_replaces_it`.
- **Cost:** None.
