# A readahead, a close and a write deadlocked the reader's daemon

State: fixed

- **Found by:** an independent tester (a model), on Linux 6.12.57 and 6.17.13.
- **Symptom:** a preloaded process called `posix_fadvise(WILLNEED)` and closed the file, which was then written. The daemon stayed in state D for
  good, also after `down`. Several daemons at once lost closed files.
- **Cause:** without OPEN, these kernels hold no reference to an inode during its readahead. The drop of its name evicts it, and the eviction waits
  for the locked pages. Every notification for the inode waits for the eviction. `Notifier::has_inode` sent one from the executor, which had to answer the READ.
- **Fix:** `has_inode` runs on the notifier's threads. We then went through the other calls into the kernel from executors and I/O threads:

  | Call | Result |
  |---|---|
  | The invalidation before the reply to a private LOOKUP of the read mount | The same mistake, on an I/O thread. It now uses `has_inode` |
  | A READ that ends before the kernel's size, as after a truncate | It waited for an open of its inode, and so for its own reply, on whichever thread. It now fails if a probe of the inode blocks for 3 s. Such a READ has no reader |
  | Drops of names | The eviction holds the root's lock, so these could occupy all threads. They now get a quarter |
  | The invalidation before the reply to a GETATTR | The caller has a reference |
  | Invalidations, retrievals and size changes of the main mount | Each READ and WRITE there has an open file, which has a reference until they end |
  | Reads of `/proc` | Those that need a process's memory or its `execve` lock were on private threads, or are made only for a caller that waits for the daemon |
- **Test:** `test_readahead_without_a_reference_to_its_inode` in `test_old_kernels.py`, with a write and with a truncate, in a guest with Linux 6.12.57.
- **Cost:** a switch of threads for each update of a changed file on the read mount, and for each recall of an idle one. On a busy machine, three alternating runs showed no difference beyond
  their spread: 645 to 832 µs for the remote unlink of a read file (563 to 759 before), and 899 to 923 µs for a write, sync and remote read (803 to 1,108). A truncate during such a readahead takes 3 s more.
  A reader in a race with a truncate gets `EIO` if no notifier thread runs for 3 s while the executor does.
- **Failed attempts:** none was built. Failing each short READ of several pages at once would need no timeout, but the kernel's request does not show whether one page is a readahead.
