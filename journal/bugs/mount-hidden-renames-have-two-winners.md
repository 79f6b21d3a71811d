# The same `rename` can succeed on several nodes for processes outside the daemons' PID namespaces

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** Several nodes rename one file to one name at once, and more than one gets 0. The names are right.
- **Cause:** If the winner's `rename` falls between the kernel's two lookups, both names have one inode, and `vfs_rename`
  returns 0 without a request. The [fix](mount-rename-to-outdated-name-has-two-winners.md) needs the thread's id, which FUSE
  reports as 0 for all such processes. Under Yama it is also left out for a FIFO or socket (a regression: 627
  successes for 600 FIFOs). It always is for a file with several links that returns to its old name meanwhile (reasoned). With
  `RENAME_NOREPLACE`, a loser can get `EEXIST` instead of `ENOENT` if its call is hidden or both last components are equal.
- **Fix:** None was built. With one record for all of them, another thread's lookups would erase it, and would get
  placeholders during their only repetition of a call.
- **Test:** `test_one_of_concurrent_hidden_renames_succeeds` in `tests/cluster/page_cache/test_hidden_calls.py`.
- **Cost:** None.
