# The node's block cache and readahead

## Problem

Every worker reads the same flat and dark fields, and a node's 64 processes read neighbouring slabs
of each projection. Most other data is read once.

## Options

These were reasoned about; only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Invalidation | Erase a file's blocks at each recall, or key them by the inode's version | The version. A recall then costs nothing, and blocks survive a lost delegation |
| Where the blocks live | The received buffers, or a copy in shared memory | A copy, so that preloaded processes read it without the daemon |
| Admission | Every block, or on its second read | The second read, [now only for large reads](prefetching.md). A stream costs no copy and evicts nothing; a hot file is fetched twice by each node |
| Detecting sequential reads | For each handle, or by matching where earlier reads ended | By position: a preloaded reader has no handle in the daemon |

Slabs of neighbouring processes look sequential. Reads below 128 KiB therefore fetch ahead only a
quarter of their run, and nothing before the fourth read.

## Measured

On an idle 32-core VM with 8 nodes and 16 processes, opening a cached file, reading 48 KB and closing
it ran at 830,000 to 1,190,000 a second through the preload library, and at 22,000 to 34,000 through
FUSE.

Readahead gains nothing measurable on loopback: the main job took 7.0 to 7.3 s with it and 7.2 to
7.4 s without. It is kept for networks with a longer round trip, where it has not been timed by itself.

## Bugs

- A read of 1 MiB at an unaligned offset was rounded to whole blocks, past the largest request.
- After a time as the sole survivor, a node kept a delegation whose attributes hid its own writer,
  and served stale blocks. The simulator found it (seeds 13922 and 19991).
- A fetch that had arrived could be dropped after 200 ms while its reader still waited for an earlier one, and
  was then fetched again. The fetches ahead of a read in progress now stay. At 300 Mbit/s, 16 network namespaces
  read 539 and 548 MiB/s against 533 and 532; 16 machines read 516 against 518 (one run each).
- Small sequential reads put a fetch's last block into the cache and finished it from there, so the fetch kept its
  part of the readahead pool for 200 ms. A test that counts fetches showed it when the pieces' boundaries changed.
