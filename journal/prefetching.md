# Predicting reads

## Problem

The main job reads each slab once, so a cache alone leaves a round trip for every file. The block table also admitted a block only
at its second read, and the daemon did not see the reads that the preload library served, so it could not have kept ahead of them.

All times here are from a VM with a load average of 20 to 50, with 4 nodes of 4 GiB and 8 processes. Trust the counts more.
Every `open` still went through FUSE (about 270 µs for a slab), so only the strided HDF5 file shows the prefetcher's own limit.

## Design

| Question | Options | Choice |
|---|---|---|
| How does the daemon see hits? | A request for each; a marker block whose miss triggers the next batch; a ring in the session | The ring. A marker stalls the reader once for each batch, and tells nothing of other ranges. The daemon sets the entry that rings the doorbell, and sets none while it has nothing to fetch |
| What is the next name? | Increment one counter; a step for every number of the name; the position in a sorted listing | Steps first, since they need no request in a directory of millions. A listing only when they fail (`tomo_000123_012.345deg.tif`) |
| Which ranges? | Those of the last file; those that two of the last five had | The second: one file whose slab wraps around, or whose pages a neighbour has faulted in, changes nothing |
| Replacement | Round robin, as before; separate ways for hot blocks; a priority | A priority. With a bonus only for hot blocks, a set of seven hot ones would lose each prefetch to the next. So unread prefetches have the bonus too, and lose it at their first read |
| Threads and queues | A state for each thread; a second predictor for the node | The second, fed with what no process's own order predicts |

Only the chosen options were built, except where the next table has both.

## Each change's gain

| Change | Measured |
|---|---|
| The first version: a window that grows by one for each hit | Strided slabs were **slower** than without it: 3.2 s against 2.6 s (one run each). The benchmark's runs have 64 slabs, so the last window wasted about as much as the run used |
| The window grows by one for four hits, and stops at the length of the last two runs | 95% of the reads predicted, 1.3% wasted. One process: 39 µs for a slab against 71 µs. Eight: 0.36, 0.42 and 0.41 s against 0.63, 0.67 and 0.64 s; on a quieter machine 1.38 and 1.18 s against 1.16 and 1.44 s |
| Whole files into the block table | **Slower**: `read-intermediates` 0.56 to 0.76 s against 0.33 to 0.53 s. 90% of the bytes still passed through requests, because the reader is at the fetch in flight, so the table was a further copy |
| Whole files stay in their receive buffers | `read-projections` 0.26 to 0.27 s against 0.27 to 0.31 s; `read-intermediates` 0.20 to 0.22 s against 0.21 to 0.22 s. On loopback the bytes are the limit, not the round trip |
| Ranges of a node's processes are merged | In the unit test, 16 processes with adjacent slabs cause 1,105 fetches for 1,000 files. Not timed |
| Small reads enter the table at once; sequential ones fetch ahead into it | Records of a shared file: a median of 15 µs against 100 to 170 µs. The phase's time did not change measurably |

With 1 ms added to the round trip, 128 projections, one run each, together with the batched lookups:

| s | Before | After |
|---|---|---|
| Header and slab by `read` | 1.10 | 0.78 |
| The same rows | 0.53 | 0.20 |
| By `mmap` | 1.80 | 1.25 |
| Zipf order | 0.72 | 0.62 |
| One HDF5 file | 0.24 | 0.13 |
| Small files | 2.28 | 1.73 |
| `numpy.memmap`, which opens with `O_RDWR` | 0.75 | 0.96 |

## The limit

With eight processes a node fetches a slab every 43 µs, and the reader needs 11 µs. In the profile, copies and checksums are about a
quarter of the daemons' time, the predictor is below 1%, and the rest is mostly polling, the executor's mutex and allocation.
With 16 processes on each node the strided reads took as long as before (1.1 s, one run each): the daemon is then the limit either way.

## Wrong guesses

- Any hit earned credit. In a directory of 30 files a random read usually falls into the window, and there were more wrong predictions
  than reads. Now only a hit near the window's start earns, and a sequence ends after a few unpredicted files.
- The table of successors was updated before the node's predictor consulted it, so every three reads "repeated an earlier pass". The credit hid
  that: the Zipf suite wasted exactly its allowance, one prediction for 16 reads. Now it wastes one for 31.
- With a credit that could not become negative, a reader behind a writer looked up 28% of the files too early.

## Not done

- Nodes of up to 512 MiB have no readahead memory, and do not prefetch.
- `ImportPrefetcher` stays for its guess after a single read. `Prefetcher` demands the import of what it predicts; that gain was not timed.
- FUSE names threads and the log names processes, so the faults of a thread are predicted apart from its reads.
- Strides within one file are not merged between processes, and page faults, whose offsets are rounded, form no stride.
- A directory's index has only its first names, one for each 8 KiB of the block table, up to 65,536.
