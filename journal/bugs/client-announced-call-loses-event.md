# An announced create or unlink can lose its inotify event

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Three preloaded processes of a node share an `O_EXCL` lock file. Up to half of the `IN_DELETE` events were missing, also for a preloaded watcher.
- **Cause:** The daemon [changes the name before the kernel's step](../directory-locks.md), which alone raises the event. If another local process has
  created the name again by then, that step is refused. A deferred create whose name another one has looked up becomes a plain open.
- **Fix:** In part. A watch through the library ends both on its node. Nothing tells the daemon of any other watcher, so it only stops announcing the
  unlinks of a name that has been contended once. Raising the event first would report removals that then fail.
- **Test:** `test_watcher_gets_the_events_of_a_lock_file` in `tests/cluster/preload/test_announced_calls.py`, and for the rest
  `test_watcher_without_the_library_sees_a_create_that_another_process_has_found` in `test_deferred_creates.py`, which is expected to fail.
- **Cost:** Such a node has one create or unlink in flight for each directory.
