# Input that gives up its copies (a design, not built)

## Problem

The nightly run needs 180 of its 183 TB, 30 TB of which are unchanged input that the archive still has. A scan larger than the store cannot be
processed. And when both copies of a shard are lost, its input is lost too, although it could be fetched again.

Two rules of today's code stand in the way. An absent block reads as a hole. And "a part that has arrived never becomes missing again"
(`fs/imports/import_waits.h`): a node that has seen `is_importing` clear never asks again, and checks only once before all attempts of an operation.

## Options

| Option | Assessment |
|---|---|
| Set `is_importing` again, and clear the chunk's bit | Reuses the import, but each eviction recalls all holders and must drain reads in flight, just when space is short. The block cache and prefetching are off for such files |
| A third tier below the SSD, inside `ShardStore` | No protocol change, but both copies and every backfill would read the archive, and the store would block on it |
| **A record in the chunk's shard that stands for absent blocks** | Chosen. Clients, delegations and versions are unchanged, because the file's contents are |

## The design

**Records.** Both are in the chunk's shard, and are replicated.

| Record | Contents | Written | Erased |
|---|---|---|---|
| `CleanChunk(file, index)` | `SourceFile`, the range, an XXH3-128 of its bytes, and `is_evicted` | By the mutation that stores the chunk's last piece, in imports and in blocking stage-in, after the source's version was checked | By the first mutation that changes or trims the chunk |
| `SourceRoot(id)` | The path of a stage-in, so that a record holds only the relative path | By each shard, with its first such chunk | Never |

That is about 100 bytes a copy beside today's 358 for a file. Files below 64 KiB get no record and are never evicted. Neither do restored
checkpoints and results, nor sources below a destination of a stage-out, since the job itself replaces those.

**Invariant.** A chunk's bytes are its stored blocks, unless its record has `is_evicted`; then it has no blocks, and its bytes are the source's. The flag and the
blocks change in one mutation. So backfill, overlays, merges, migrations and the scrubber stay as they are: they copy a record and a hole.

**Every user of blocks tests the flag,** in the same turn of the executor as it takes its snapshot. To make that hard to forget, `MetadataShard` offers one
`read_file_range`, and the metadata layer loses its direct access to `read_blocks`, `has_hole`, `get_data_end` and `find_next_range`. Only files with the
import bit in their id pay the lookup.

| User | With an evicted chunk |
|---|---|
| `ReadData` | Fetches it, as below |
| `ReadSettledData`, `ReadBackup`, contents in a lookup or listing | Refuse or omit it. A backup has the same record, and applies the eviction first |
| `GetDataEnd`, the search for data and holes | The record's range counts as data |
| A write, a partial trim, `fallocate`, a checkpoint's clone | First store the chunk again with two copies. The mutation itself erases the record. A write of the whole chunk needs no fetch |
| A sole survivor | Serves what it fetches without storing it, and ignores uncommitted records as today |

A primary changes records at once but data only at the commit. So a refetch that clears the flag would show a hole meanwhile: reads must
wait while `has_pending_update(range)` holds for such a chunk. This is the most likely bug, and needs a planted one.

**Fetch.** The primary reads the whole chunk with `ImportSource::read_unstored_range`, once for all waiting readers, and compares the source's size, mtime and
ctime, and the hash. Any difference, or an archive that does not answer within `--io-timeout`, gives `EIO`; nothing is served before the hash is checked.
The chunk then stays in a node-wide cache of fetched chunks, which is charged to the RAM tier as clean memory and is not replicated. So a read in a full store needs no space and no
mutation. It is stored again only while the shard's nodes have more than an eighth free. A slab read thus costs a chunk of 4 MiB unless neighbours share it;
checksums for each 256 KiB would bound that, at 128 more bytes a chunk.

**Eviction.** `SpaceLedger::reclaim_space` already turns a refusal into `kSpacePending`. It additionally starts an evictor, and stays pending while any shard of the node has
a resident clean chunk. The evictor works through the node's primaries, and sends `EvictCleanChunks` to the primaries of its backups. It starts at 90% of
the admission limit, so that writers rarely wait. It takes chunks that were read before unread ones, and the last imported among those. It first checks the source's version, and erases
the record of a changed source instead: that chunk keeps its two copies. Background imports stop at the same mark, and go on as space returns; otherwise they would
evict each other. The capacity check of a stage-in counts only metadata and files without a record. `statfs` counts evictable bytes as free, and `status` shows both amounts.

**Promise.** Whatever the job wrote keeps two copies. Input depends on the archive only in a store in which a write would otherwise have failed.

## After the loss of both copies

A lost shard has lost its records too, so it must learn what it held. It restarts empty with a replicated `WasLost` record, which inverts the default: what
it lacks is `EIO`, never a hole or `ENOENT`.

| Lost | Restored from | Sound only if |
|---|---|---|
| A chunk whose inode survives | The inode keeps a `CleanFile` record: the source and a hash of its chunks' hashes. Its primary sends a `CleanChunk` with `is_evicted` | The inode's first writer or truncate has erased that record, in the mutation that registers it |
| An entry and its inode | The directory's record keeps its source. Its primary lists the source again, and imports the names that hash to the lost shard, lazily | No name or file of that directory was changed in the lost shard |

The second condition cannot be known from the lost shard. So the first unlink, rename, create or write of an imported directory's entries in a shard must first add that shard to a
replicated list beside the directory, as `register_entry_shard` does. Names in a listed shard stay `EIO`. The hashes of a lost inode are gone, so only the source's size and times check it: they must precede the
stage-in, or else equal what a replicated manifest says. New inodes have new ids, so old descriptors get `ESTALE`.

## Order of work

1. `read_file_range` and the records, without eviction. Measure the cost for stage-in and memory.
2. Eviction and fetch. The simulator evicts at random, changes and hides sources, and its checker allows `EIO` only then. Planted bugs: a backup serves an evicted chunk; a read overtakes a
   refetch; a write skips the fetch; the hash is not compared.
3. The ledger, the limit on background imports, and a cluster test with input twice the store.
4. `WasLost` and chunks; then names.
