# A rewrite beside preloaded readers stalled for 60 s

State: fixed

- **Found by:** an independent tester (a model), without a fault.
- **Symptom:** while processes opened, read and closed a few small files, a writer's `O_TRUNC` rewrite of one took 60 s, and then succeeded.
- **Cause:** the daemon opens an inode of the read mount by its id to lower its size. If the kernel's FORGET crosses that LOOKUP, the kernel makes a new inode for a node that
  the daemon then drops. Its GETATTR gives `ENOTCONN`, and `resize_node` repeated that until its timeout.
- **Fix:** the resize ends once the node is forgotten. No reader can have that inode.
- **Test:** `test_resize_does_not_wait_for_a_forgotten_inode` in `test_read_mount.py`, a race.
- **Cost:** none.
- **Failed attempts:** none.
