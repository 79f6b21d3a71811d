# Programs that use a mapping as shared memory

## Problem

SQLite in WAL mode opened on three nodes without an error, and lost committed rows. Its index of the log
is a shared mapping that readers consult without a lock. LMDB keeps its write mutex in one. A third
kind, which changes a mapping only under locks, lost updates too: unlocking did not write pages back.

## Options

| Option | Verdict |
|---|---|
| Write mappings back at unlock; locking already refreshed | Done. It makes the third kind right, as on NFS, and costs one `fsync` through the daemon's own mount for each unlock or shared lock of a file that may be mapped |
| Coherent pages, as on Lustre | FUSE sends no request for a store into a cached page, and a futex would still be local |
| One node at a time for every writable mapping | Breaks `numpy.memmap` |
| Refuse names such as `*-shm` | The server sees inodes, and LMDB's name is free |
| Refuse the second node's page faults | `SIGBUS`, and a fault's READ looks like any other |
| Refuse when stores meet any shared lock | Breaks a program that reads one record and writes another under locks |
| Recognize the presence lock | Chosen |

Both programs must know whether they are the first user, and both find out in the same way: every
process keeps a shared lock on one byte. A node that finds stores while a process keeps such a lock
takes a cluster-wide lock of its own kind, before the process's lock call takes effect. Other nodes test
that lock after a request of a process with a presence lock, and undo the request with `ENOLCK`. The test
costs one round trip, and only while another node has the file open for writing.

LMDB reports the error at once. SQLite retries for 10 s and reports `locking protocol`. Both work on the
next node once the first has closed the database.

## Not detected

- A program that shares memory without such a lock, or with `flock`. It gets close-to-open mappings.
- An LMDB process that joins at the moment when the last one on its node leaves. It skips the
  initialization, and so the lock call that reserves the file. This was only reasoned, and later
  [shown and fixed](bugs/mount-lmdb-loses-commits.md).
