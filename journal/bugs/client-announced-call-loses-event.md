# An announced create or unlink can lose its inotify event

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Three preloaded processes of a node share an `O_EXCL` lock file. Up to half of the `IN_DELETE` events were missing, also for a preloaded watcher.
- **Cause:** The daemon [changes the name before the kernel's step](../directory-locks.md), which alone raises the event. If another local process has
  created the name again by then, that step is refused. A deferred create whose name another one had looked up became a plain open.
- **Fix:** In part. A watch through the library ends both on its node. For any other watcher, only a contended name pays:
  - An announced call waits outside the directory's lock for another thread's step on its name, and then runs as a plain call. The library announces
    every `O_EXCL` create.
  - A deferred create replaces the entry that another thread's lookup has left, and so raises its event. An `open` through that entry waits for it,
    and gets `ESTALE`, which the kernel repeats.
- **Still open:** A create that is not announced can overtake the step of an unlink: any without the library, `mkdir`, `link`, `rename`, and up to 16 `open`
  calls without `O_EXCL` at a process's start or after one has found a file. Likewise a plain unlink or a rename can overtake a deferred create, whose
  event then comes second. A wait ends after 1 s, so a process that is stopped before its step can lose
  either event. An `O_PATH` open, or one outside the daemon's PID namespace, that races with a deferred create can show `(deleted)` in `/proc`.
- **Why:** In Linux 6.18's `fs/namei.c`, `open_last_lookups` takes `inode_lock(dir->d_inode)` before `lookup_open` sends a request, and calls `fsnotify_create`
  under it. The unlink needs that lock, so the daemon cannot hold the create back. `do_filp_open` repeats an open once after `ESTALE`, at once.
  Answering so after 20 ms was tried (last column), and did not help: presumably the repetition takes the lock before the woken unlink. Raising the event
  first would report removals that then fail. Not built: the library could omit `O_CREAT` from its unannounced opens, and announce after `ENOENT`.
- **Test:** `test_watcher_gets_the_events_of_a_lock_file` in `tests/cluster/preload/test_announced_calls.py`. In `test_deferred_creates.py`,
  `test_use_of_a_deferred_file_follows_its_create_event` and `test_create_follows_the_event_of_an_announced_unlink`, whose plain cases are expected to fail.
- **Cost:** A failing `O_EXCL` create makes two ioctls. A name whose announced create has failed is unlinked under the lock, while it is among the last 256.

Four processes of a node create, unlink and open the same 150 names, three times each. Names with a wrong sequence of events, in each run:

| | Before | After | With `ESTALE` |
|---|---|---|---|
| `O_EXCL`, all preloaded | 33, 18, 15 | 0, 0, 0 | |
| `O_TRUNC`, all preloaded | 18, 19, 14 | 12, 3, 6 | 6, 12, 3, 2, 2, 0 |
| `O_EXCL`, two preloaded | 1, 7, 2 | 2, 0, 1 | 5, 3, 2, 8, 3, 0 |
