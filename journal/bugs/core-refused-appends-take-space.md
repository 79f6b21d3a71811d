# Appends that a full store refused took space beyond its capacity

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One refused append to each of 20,000 files added about 68 bytes a file. Overwrites of stored bytes then got `ENOSPC`.
- **Cause:** `ReserveAppend` stored a record for the file's first append without admission, and the record stays until the file is freed.
- **Fix:** A file's first append checks the space of the inode's shard before it gets a range.
- **Test:** `FullStoreTest.RefusedAppendsTakeNoSpace`.
- **Cost:** That append is refused if a holder of the inode is full, even if its chunk is on other nodes.
