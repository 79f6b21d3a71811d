# NFS client caches and leases

## Problem

One node creates a directory, and another writes into it. If the second has looked the name up before,
its client answers `ENOENT` for up to `acdirmax`, 60 s by default. Overlapped stage-in compared a cached
`lstat` with the fresh `fstat` after `open`, and took the difference for a change.

In a guest with three clients and `actimeo=3600`, all four tests of `guest_nfs.py` failed before the
change. They showed a third case, which is silent: after `mv scan scan.old; mkdir scan`, a client's cached
name still leads to the old directory, and stage-in copies the old files.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Require `lookupcache=positive` or `noac` | Users cannot mount |
| Wait and retry | Up to a minute for each level of the tree |
| Open the parent after `ENOENT` | Needs read permission, does nothing with `nocto`, and misses the silent case |
| Revalidate all ancestors before each call | One round trip for each level and call |
| **Revalidate each directory at most every 0.5 s, and again after a failed lookup** | Two round trips a second for a busy directory |

The revalidation is `statx` with `AT_STATX_FORCE_SYNC`, from the top down. A changed directory makes the
client drop its names. All attributes are fetched with the same flag, which costs a small file two more
round trips in stage-in; without it, a change during the copy is not seen. That cost was not measured.

Two paths cannot tolerate 0.5 s. A retried file reuses its temporary name, so a node that writes chunks
revalidates before each open. A node that reads chunks compares the size and ctime with the sender's.

A server whose change attribute is a coarse timestamp can hide a change within one tick until the
directory changes again. I found no call that bypasses a negative entry without creating something.

Precopies, `mayfly recover` and checkpoints needed nothing further: `guest_nfs_drain.py` passed at its
first run. One rule is weaker on NFS, by reasoning and not by a test. A checkpoint's removals go through
`fence/../..`, which the client resolves from its cache, so they stop up to 0.5 s after the fence is gone.
The commit renames a file out of the fence, which the server refuses at once.

## Leases and migrated files

`O_NONBLOCK` kept a FIFO from blocking the open, but makes a leased file fail with `EAGAIN`, and lets a
hierarchical storage manager refuse reads. The flag is now cleared after the open. After `EAGAIN`, the
file is pinned with `O_PATH`, checked to be regular, and reopened through `/proc/self/fd`, so no FIFO can
take its place in between. Leases are tested; no storage manager was available.

## The guest

The server needs no `nfs-utils`: three lines written to `/proc/net/rpc/*/channel` do the work of
`rpc.mountd`, and installing the package would start a server on a developer's machine.
