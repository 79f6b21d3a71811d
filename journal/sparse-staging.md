# Staging sparse files

## Problem

Holes were never written, but every chunk was visited. A 1 TiB file has 262,144 chunks, and a stage-out
opened and synced the archive file once for each four of them. Both stage-ins and `verify` also made
calls in proportion to the size.

## Finding the data in the store

A file's chunks are spread over all shards, and its inode does not know which exist. Only the last
option was built.

| Option | Assessment |
|---|---|
| A map of chunks in the inode | Each first write of a chunk would go to the inode's primary |
| Ask each shard for its next data, as `SEEK_DATA` would | A request to all shards for each extent |
| **Ask each shard for its next 8 to 256 chunks with data** | One batch for each node covers 16,384 chunks or more, if they are spread evenly |

The answer is complete only up to the end of the first full reply. Files below 16 chunks are not
searched. Neither is a file that is still being imported, whose missing chunks look like holes.

## Overlapped stage-in

Listing the holes when the inode is created would delay the names, and needs a bound on their number.
Instead, the node that reads a chunk reports the end of the hole after it. My first plan only advanced
`first_missing_chunk`, but then a slow chunk at the front leaves the hole to be walked chunk by chunk. So a
hole behind a missing chunk gets a record of its own.

Requests for chunks within the hole may be in flight when it is recorded. They store nothing, unless the
source changes between the version check and the read. The check therefore moved behind the first read.

## Result

A 1 TiB file with 10 pieces of data, on 3 nodes (`test_archive_sparse.py`). The counts are of `lseek`
calls in the archive plus requests to shards.

| Command | Count |
|---|---|
| `stage-in` | 92 |
| `stage-out` | 335 |
| `verify` | 128 |
| Overlapped stage-in, precopy and stage-out in one job; `lseek` only | 438 |

`--checksum sha256` still takes time in proportion to the size, as the digest requires.
