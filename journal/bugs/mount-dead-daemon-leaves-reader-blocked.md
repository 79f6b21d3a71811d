# A daemon that dies during an invalidation can leave a reader in state D

State: open

- **Found by:** reasoning about the design, and later once by an independent tester (a model).
- **Symptom:** it needs a mount without root or fusectl. On Linux 7.3 without fusectl, a cut-off node with a dirty mapping was
  killed. Two of its threads stayed in `fuse_reverse_inval_inode`, waiting for a page lock. `umount --lazy` stayed in
  `fuse_kill_sb_anon`, and every later `sync` on the host hung.
- **Cause:** the invalidating thread waits for a page lock and keeps the device open, and nothing can abort
  the connection.
- **Fix:** for notifications. Their threads have only a clone of the device, so the daemon's exit releases the device that has read the requests, and
  `fuse_dev_release` fails those. The watchdog shares the clone, and fails later requests until these threads have ended. Open, by reasoning: the reply to an
  asynchronous read into a mapping of the store can wait for a page lock too, and the kernel accepts it only from the first device. A notification
  also stays if the watchdog is killed with the daemon and a request is still unread.
- **Test:** `DeathDuringAnInvalidationFailsThePendingReadOfTheReadMount` in `tests/unit/fuse/mount_test.cc`. A detached mount cannot be aborted by root without fusectl either.
  `DaemonExitsIfKilledWithItsWatchdogDuringAnInvalidation` shows the second open case, as an expected failure in a guest with Linux 6.1. On our Linux 7.3
  the notification waits in `invalidate_inode_pages2_range_killable`, and the test passes. The first case has no test.
- **Cost:** three threads for those replies. If the watchdog is paused when the daemon dies, calls wait for it instead of failing.
- **Failed attempts:** none was built for the second case. The blocked `writev` itself keeps the connection's last file open, so only a surviving process can end it, by writing to
  `/sys/fs/fuse/connections/N/abort`. An abort shortly before `KillWait` ends would close only Slurm's announced kill. But a supervisor cannot tell that from `scancel --signal=TERM`,
  after which the job goes on, and the abort would end a mount in use. A running daemon reads each request at once, so the kill must come within that latency.
