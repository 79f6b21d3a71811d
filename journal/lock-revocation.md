# Locks and unlinked files of a silent node

## Problem

A lock ended with its node's lease id, 2 s after the node fell silent, and only I/O through the locked
descriptor then failed. With `flock(1)` or `filelock` the data is in another file: after a pause of 6 s
the old holder overwrote ten acknowledged increments without any error. A pause of 4 s freed a synced
`TemporaryFile`. And since HDF5 locks at every open, each eviction failed the node's readers although
nobody wanted their files. The promise checker had missed it: its counters were in the locked file.

## Options

The options were compared by reasoning, except where a test is named.

| Question | Rejected | Chosen |
|---|---|---|
| When does a lock end? | At the eviction, with a wider fence: every pause fails all HDF5 workers of the node. Never, for a silent node: a destroyed machine blocks a lock for good | At a conflicting request, 8 s or more after the eviction. At once if the view says that the daemon has exited |
| Who is fenced? | The process: `flock(1)` locks in one and writes in its child. The node: one lock file fails 64 unrelated workers | The session |
| Where? | In the front ends, when a request arrives: a write in flight at the pause is repeated under the new lease id without passing them. A parameter of all `FileSystem` methods | Tasks inherit the calling process from their awaiter, and each attempt checks |
| When is `getsid` called? | For each request: a system call on the fast path | When a lock is taken, and while the node has an unconfirmed or revoked lock |
| How does the holder learn? | The primary tells it: the message can come after the stale write | It asks after a rejoin, and its session waits for the answer |

With a lease of 2 s, a grace period of 8 s keeps the wait behind a destroyed machine near 10 s.

## Delegated locks

The primary has no record of a shared `flock` lock, so there is nothing to erase. It stores the epoch of
each exclusive lock instead, once any silent node has been evicted, and the holder compares that with
the epoch that ended its lease id. The lease id itself would not do: an exclusive lock between the join
and the shared lock would count as a revocation.

For the grace period, the primary must know who may have such a lock. Delaying every exclusive lock
after an eviction would stall each `h5py.File(path, "w")`. The holder table knows who had a delegation,
but a recall erases the row of an evicted node, and a new primary never had it. So erased rows are
remembered for one grace period, and after a failover all files that are older than the term count.
Such a request waits even with `LOCK_NB`, because `EAGAIN` for a lock that nobody holds fails HDF5.

The preload library's shared locks are words in its own memory. The daemon reads them when its lease id
ends, and confirms them like its own.

## Unlinked files

Keeping every file that an evicted node had in its cache would have been simplest, but a destroyed
machine is never known to be dead, and after a failover that is every deleted file of its shards. The
orphan's record lists the nodes that really had it open instead. A file that another node unlinks
during the eviction is therefore still freed under a paused reader, which gets `EIO`.

## What the checks found

- With the new rules, 3 of the first 400 simulator seeds ended with an unreachable inode. That was the
  intended behaviour: a node had crashed silently and for good. The simulator now restarts such a node
  if an orphan remains, and then requires the inode to be freed.
- In one of 4,000 seeds a stage-in never ended: it waited for an incomplete, unlinked file that such a
  node kept. Those files are now freed after the grace period.
- In another, a fence outlasted the close: the lock file had been freed, so the unlock failed with
  `ESTALE` and left its holder. That seed also showed that an unlink alone could fence a session. A
  stored lock of an evicted node now keeps its file.
- One of 30,000 seeds was a fault of the checker: it counted the name of a link that had failed with `EEXIST`
  as a name of the file, and so took the unlink of another file for the one that protects the handle.
- Reading the code showed that a partial unlock after a revocation would have ended the fence, since the primary
  answers that the owner has no locks. The node now tracks the owner's ranges.
- `F_GETLK` has to revoke too. SQLite and the reservation of shared-memory files act on its answer, and
  would otherwise either wait for a dead machine or proceed beside a holder that returns.
