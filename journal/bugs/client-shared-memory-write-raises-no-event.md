# A watcher without the preload library misses the writes, opens and closes of preloaded processes

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** inotify reports no `IN_MODIFY` for a write through shared memory, and no open or close on the read mount.
  Such a watcher still misses no write that follows its own `open` of the file. The manual once promised that inotify
  works as without the library.
- **Cause:** Those calls do not reach the kernel's inode of the main mount, and [no system call raises the event without
  a request](../shared-memory-writes.md).
- **Fix:** A preloaded watcher gets the writes. `MAYFLY_FAST_PATHS=never` restores all events.
- **Test:**
  `tests/cluster/preload/test_library_limits.py::test_watcher_without_the_library_gets_an_event_for_each_write`,
  expected to fail.
