# A daemon that dies during an invalidation can leave a reader in state D

State: open

- **Found by:** reasoning about the design, and later once by an independent tester (a model).
- **Symptom:** it needs a mount without root or fusectl. On Linux 7.3 without fusectl, a cut-off node with a dirty mapping was
  killed. Two of its threads stayed in `fuse_reverse_inval_inode`, waiting for a page lock. `umount --lazy` stayed in
  `fuse_kill_sb_anon`, and every later `sync` on the host hung.
  The two cases that stay open have not been observed.
- **Cause:** the invalidating thread waits for a page lock and keeps the device open, and nothing can abort
  the connection.
- **Fix:** for notifications. Their threads have only a clone of the device, so the daemon's exit releases the device that has read the requests, and
  `fuse_dev_release` fails those. The watchdog shares the clone, and fails later requests until these threads have ended. Open, by reasoning: the reply to an
  asynchronous read into a mapping of the store can wait for a page lock too, and the kernel accepts it only from the first device. A notification
  also stays if the watchdog is killed with the daemon and a request is still unread.
- **Test:** `DeathDuringAnInvalidationFailsThePendingReadOfTheReadMount` in `tests/unit/fuse/mount_test.cc`. A detached mount cannot be aborted by root without fusectl either.
  The open cases have none, since a test would leave processes that cannot be killed.
- **Cost:** three threads for those replies. If the watchdog is paused when the daemon dies, calls wait for it instead of failing.
