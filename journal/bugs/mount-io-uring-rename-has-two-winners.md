# The same `rename` through `io_uring`, or of a 32-bit program, succeeds on several nodes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 20 to 139 extra winners for 1,000 tasks.
- **Cause:** A regression from [the aliases](mount-rename-to-outdated-name-has-two-winners.md). `/proc` shows another call number
  for these, which the daemon took for proof that the thread was in no `rename`.
- **Fix:** A thread without a stack, and the i386 numbers, count as [hidden calls](mount-hidden-renames-have-two-winners.md).
- **Test:** `test_one_of_concurrent_io_uring_renames_succeeds` in `tests/cluster/semantics/test_rename_races.py`; seen to fail without the
  fix. The 32-bit call has none.
- **Cost:** These calls have the limits of those under Yama.
