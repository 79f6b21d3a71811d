# `fsync` of a mapped file never returned while its node had the file open on the read mount

State: fixed

- **Found by:** a developer (a model), in the concurrent differential test with `MAYFLY_FAST_PATHS=always`.
- **Symptom:** The `fsync`, and every later `read` on the read mount, waited until the store ended.
- **Cause:** The sync updates the read mount while its caller holds the inode lock. That update first wrote back the node's
  mappings by `fdatasync`, which takes the same lock.
- **Fix:** Only a reader's own request writes mappings back. An update does not.
- **Test:** `tests/cluster/preload/test_read_mount_syncs.py`.
- **Cost:** None.
