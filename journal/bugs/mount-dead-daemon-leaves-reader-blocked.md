# A daemon that dies during an invalidation can leave a reader in state D

State: open

- **Found by:** reasoning about the design, and later once by an independent tester (a model).
- **Symptom:** it needs a mount without root or fusectl. On Linux 7.3 without fusectl, a cut-off node with a dirty mapping was
  killed. Two of its threads stayed in `fuse_reverse_inval_inode`, waiting for a page lock. `umount --lazy` stayed in
  `fuse_kill_sb_anon`, and every later `sync` on the host hung.
- **Cause:** the invalidating thread waits for a page lock and keeps the device open, and nothing can abort
  the connection.
- **Fix:** none; it was not tried.
- **Test:** none. It was not repeated, and a test would leave processes that cannot be killed.
- **Cost:** none.
