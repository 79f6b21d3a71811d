# The same `rename` can succeed on several nodes for processes outside the daemons' PID namespaces

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** Several nodes renamed one file to one name at once, and more than one got 0. Under Yama or through
  `io_uring` that happened for a FIFO or socket (627 successes for 600 FIFOs).
- **Cause:** If the winner's `rename` falls between the kernel's two lookups, both names have one inode, and `vfs_rename`
  returns 0 without a request. The [fix](mount-rename-to-outdated-name-has-two-winners.md) needed the thread's id, which FUSE
  reports as 0 for such processes, and gave a placeholder, which a FIFO must not get.
- **Fix:** The lookups of all threads with the id 0 share one record for each file. A hidden lookup that finds a moved file gets
  `ESTALE`, and the kernel repeats the call. If the kernel may have cached the new name, it would ignore that error. The lookup
  then gets the file's node only once the daemon has had, by `FUSE_NOTIFY_INVAL_ENTRY`, the lock of the old name's directory,
  which a `rename` holds throughout; otherwise a placeholder.
  [Some cases remain](mount-hidden-call-on-moved-file.md).
- **Test:** `test_one_of_concurrent_hidden_renames_succeeds` in `tests/cluster/page_cache/test_hidden_calls.py`, and
  `test_one_of_concurrent_io_uring_renames_succeeds` in `tests/cluster/semantics/test_rename_races.py`.
- **Cost:** 128 KiB for a filter of the kernel's names. The loser of a hidden `rename` to a cached name waits 200 ms.
- **Failed attempts:** `ESTALE` until the daemon has had the lock: a plain lookup holds it too, and its repetition took it again
  before the daemon's thread had woken, in each of 3 runs. Only reasoned about: refusing every lookup of the id 0 would lock
  sibling containers out. A placeholder that is a symlink would make
  most calls repeat, but `O_NOFOLLOW` would give `ELOOP`.
