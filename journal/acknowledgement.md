# What counts as an acknowledgement

## Problem

The store promises that an acknowledged write is on two nodes. POSIX has no call named
"acknowledge", so we had to choose one, and the choice sets the cost of every `write`.

## Options

All were reasoned about; only the chosen one was built for the first version.

| Option | Cost of a `write` | What a node's death loses |
|---|---|---|
| The return of `write` | Two hops out and two back | Nothing that a call confirmed |
| The return of `close` or `fsync` | A copy into the local daemon | Everything since the last flush, although each `write` succeeded |
| Local copy plus one remote, placed later | One hop out and back | Nothing, but readers need an index of where each range lives |

We chose the return of `write`. A checkpoint library that writes, passes a barrier and tells another
rank "done" never calls `fsync`, and users read a successful `write` as saved.

## What follows from it

- The FUSE writeback cache is off, and a write is answered only after the backup's reply.
- The size must survive too. A dead writer never closes its file, so acknowledged bytes would lie
  beyond the published size. Updating the size with every write would put all writers of a shared
  file behind one shard. Instead a writing node is a replicated field of the inode, and its eviction
  makes the primary rebuild the size from the chunks.
- Stores into a mapping have no call that could acknowledge them; `msync` and `fsync` do.
- `EIO` after the I/O timeout means "outcome unknown". The mutation may still be on its way.

## Wrong guesses

- The plan was to rebuild a size by asking every node. That makes every open file of a dead node
  wait for any unavailable shard anywhere, and costs N messages for a 100-byte file. The inode now
  carries a chunk limit that writers double before they pass it, so a small file costs one request.
- Dropping a node's unpublished size when its lease ends looked necessary, so that a late `close`
  cannot undo a truncate. It is wrong: the inode's primary may not know of the eviction yet, and
  would answer with the old size after `close` had returned. The size is kept and tagged with the
  inode's generation.
- An append is a reservation and then a write. If the appender's node dies between the two, the
  file keeps a hole for an append that nobody was told had succeeded. We accepted that.
- We overlooked that `ENOSPC` separates the two steps as well, with no fault at all. A review found
  it, and a test showed the next append starting after 16 KiB of zeros. A refused append now returns
  its range, unless a later append already has one.
