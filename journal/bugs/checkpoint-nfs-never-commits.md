# On an overloaded NFS client, a first checkpoint was once never committed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** At a load average near 190, a node's `open` of a new file in the archive kept giving `ENOENT`. The same
  test passed on a quieter machine.
- **Cause:** Not traced. A cached negative entry behind [a coarse change attribute](../nfs-caches.md) would fit.
- **Fix:** None.
- **Test:** None: it has not recurred. `guest_nfs_drain.py` showed it once.
