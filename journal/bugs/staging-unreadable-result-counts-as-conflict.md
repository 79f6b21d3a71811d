# An unreadable result counted as overwritten by one in another case

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Nested stage-outs with a directory `X` and an unreadable `x` gave exit code 123, although the archive
  had both.
- **Cause:** The final stage-out read paths that differ only in case back, and took `EACCES` for a conflict.
- **Fix:** It reads only paths with equal attributes, and tells unreadable ones apart by their inode numbers or those
  of their ancestors.
- **Test:** `test_unreadable_result_is_no_conflict_with_one_in_another_case` in
  `tests/cluster/staging/test_archive_permissions.py`.
- **Cost:** None.
