# A create that spanned its node's eviction could return a descriptor of a freed file

State: fixed

- **Found by:** the simulator.
- **Symptom:** 2 of 40,000 seeds. The create succeeded, and a write through its descriptor gave `EIO`.
- **Cause:** Another node unlinked the file. The rejoined creator answered the orphan's poll before the create's
  reply had told it the file's id.
- **Fix:** While a create from an ended lease awaits its reply, the node reports every recalled file of that shard
  as in use.
- **Test:** `PendingCreateTest.FileOutlastsAnUnlinkWhileItsEvictedCreatorAwaitsTheReply` in `tests/unit/fs`.
- **Cost:** Unlinked files of that shard are freed after that reply.
