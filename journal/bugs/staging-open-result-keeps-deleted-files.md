# `recover` brings back deleted files that a dead node had saved, while some result is open again

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** They return however long ago the job deleted them. One synced log suffices, or one file whose writer died.
- **Cause:** [The takeover](staging-dead-node-keeps-deleted-files.md) needs passes that save every file, because a dead
  node's precopy may be the only closed version of an open one. Its records do not name the inode.
- **Fix:** A precopy's id has a hash of the inode in its upper 24 bits, and a pass returns the hashes of the inodes and
  names of its open files. After three passes without another failure, the leader unlinks the evicted writers'
  precopies that match neither, once no commit needs them (`src/staging/precopy/evicted_precopies.cc`). No format changes.
- **Test:** `tests/unit/staging/evicted_precopies_test.cc`. It fails without the fix, and without either of the two hashes.
- **Cost:** After such an eviction the leader reads all file journals once, and keeps 24 bytes for each record of an
  evicted writer. Each pass waits for up to 1,024 unlinks. [Some cases remain](staging-recovery-restores-deleted-files.md).
- **Failed attempts:** Reasoned and rejected: `retained-` lines, which a recovery takes for proof of a checkpoint; and a
  takeover with new records for the open files, which an earlier takeover would supersede.
