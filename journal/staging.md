# Staging: a tree of calls with revocation

## Problem

Every node must walk and copy, no daemon may hold the list of 8 million files, and the report must
have each file once although work is repeated after faults. The hard part is not the dead node but
the work that is still alive: a paused worker that resumes, and the children of a dead worker, which
run on healthy nodes under valid leases. Either could overwrite a file after the job has ended.

## Options for distributing the work

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The coordinator keeps a queue of directories and a table of assigned files | The queue is unbounded for a wide tree, and bounding it deadlocks the nodes that fill it |
| A work queue in the store | Stage-out must run on a read-only or full store |
| Every node lists everything and copies its own share | 256 listings of each archive directory |
| Any fault restarts the job, and files with equal size and mtime are skipped | Equal size and mtime do not prove equal contents; without skipping, every fault costs the whole job |
| **A tree of calls.** A directory waits for its batches and subdirectories | A lost directory repeats its subtree, and a lost coordinator the job |

In the tree, the state of unfinished work is the stack of suspended calls, which windows bound. One
mechanism handles every loss: revoke the attempt's id on all nodes, wait until its descendants have
ended, retract its records, and start again. A retraction is a path, so the report writer keeps one
entry for each fault and not for each file.

## Smaller decisions (reasoned, not measured)

- **Duplicated requests.** A table of finished attempts has no safe bound. A claim, a call back to the
  sender, needs no table and costs one round trip for each batch.
- **A lost chunk of a stage-out restarts its file.** The first plan repeated only the chunk. But the
  lost node may hold the temporary file open, and that descriptor outlives the rename. With only the
  chunk repeated, 2 of the 30 default seeds fail. The price is high for a 10 TB file; telling a crash
  from a pause would avoid it for crashes.
- **A temporary directory for each attempt** would also stop a late create from changing a
  directory's mtime. It makes every rename cross directories, which Linux serializes for each file
  system, so the temporary file stays next to its destination and the limit is documented.
- **Renames during the walk.** Listing each directory twice misses a move from an unvisited directory
  into a finished one. A digest of the whole tree, listed again at the end, does not. It cannot say
  where the change was, so the whole tree is copied again.
- **The plan of `mayfly run`** is kept by five daemons and not in the store's files, which may be
  read-only when it is needed.
- **The archive interface blocks**, and a runner moves calls off the executor. With an asynchronous
  interface, `verify` could not have shared the read-back code, and fsync, stat and read-back would
  each be a thread switch.

## What the tests found

- 30 seeds passed at once; 2,000 did not. In seed 497 and others, a node paused before `mkdir`,
  resumed after the job, found the finished read-only directory and made it writable. I had assumed
  that one lease check covered the whole step, but the step made a new decision after the pause. The
  lease is now confirmed between the `stat` and the `chmod`, and all 2,000 seeds pass in both
  directions.
- After both holders of one shard crashed, stage-out copied 0 of 67 files: the listing had started
  before the evictions, and the dead shard failed the round that also held the live ones. The file
  system now selects the round again.
- I removed ten rules one at a time. Seven removals failed a test. The lease check before a rename,
  its two-node form and the refusal of a revoked attempt's records have since got tests that fail
  without them.

## First measurement

One run each, on 8 local daemons of 128 MiB with an ext4 archive, on a machine with a load average
above 100 on 32 cores. The figures show that memory is bounded, and say little about speed.

| Input | Stage-in | Stage-out | Verify |
|---|---|---|---|
| 100,000 files of 100 bytes in one directory | 34.6 s | 84.8 s | 3.4 s |
| One file of 2 GiB | 2.6 s | 6.5 s | 1.5 s |

The largest daemon's peak resident memory was 112 MiB, and the stage-out command's 8 MiB for both
inputs. The fsync of each file was my guess for the small files' stage-out.

## Tiny files

The fsync was 40% of the processor time on ext4, and stays. But tmpfs was slow too, for two other reasons.

**Thread switches** took about 40% of the processor time. **The listing** returned one node's files after
another's, and each file is copied by its primary, so one or two nodes worked at a time. I first blamed the
archive directory's lock, until a sample of the threads showed nearly all of them idle.

| Change, cumulative | Processor seconds of a stage-in and a stage-out of 50,000 files, busy machine | Stage-out, thousands of files a second, quiet machine |
|---|---|---|
| None | 38 | |
| Open and close within the neighbouring blocking calls | 39, 37: no gain | 9.7 |
| One thread wakes at a time, and completions enter the executor together | 26, 24 | 11.8 |
| The listing interleaves the nodes | | 46 |

The second change also raised stage-in from 26 to 50 thousand files a second. The last figure is from
half as many files, and includes other changes of the store.

## Stage-out without a cap

The target is twice the speed of `cp` out of GlusterFS: 0.10 s for 256 files of 3.75 MB, and 0.37 s for one
file of 0.96 GB. To find the floor, a C++ program wrote the same amount to tmpfs from a buffer of 256 KiB,
synced it and read it back, without a source and without checksums. Six runs each on the quiet 32-core VM:

| Writers | 256 files, s | One file, s |
|---|---|---|
| 1 process | | 0.53-0.56 |
| 8 processes | 0.09-0.11 | 0.46-0.49 |
| 16 processes | 0.08-0.10 | |
| 32 processes | 0.09-0.10 | 0.51-0.56 |
| 256 processes | 0.11-0.13 | |
| 32, after `fallocate` | | 0.45-0.47 |
| 32, through `mmap` | | 0.24-0.25 |

**256 files.** Beyond 8 writers, only the processor time grows. A profile of the daemons has 67% in `pwrite`
and `pread`, with the kernel's LRU lock as the largest item. The floor leaves 0.01 s for the command's start,
the walk, the store's reads and three checksums, so I left the 0.14 to 0.15 s as they are.

**One file.** tmpfs serializes writes on the inode's lock, but that explained only 0.5 s of 0.79 s.

| Change | Busy machine, three runs | Outcome |
|---|---|---|
| None | 1.57-1.92 s | |
| At most 4, or 1, writers of a file on each node | 1.47-1.69 s, 1.35-1.54 s | Rejected. I had blamed the lock's queue of 256 threads. After the next change it gained nothing |
| The read-back of dense chunks does not search for holes | 0.86-0.97 s | Kept. On the quiet VM, 0.79 (0.76-0.84) s became 0.57 (0.56-0.57) s |
| Writes through `mmap` | Not built | It is the only way to the target on tmpfs. But a full or failing archive would kill the daemon with `SIGBUS`, and a path for tmpfs alone serves no durable archive |

The copy is sparse until all nodes have written, so the check of `st_blocks` that spares dense files the
search never applied. Each chunk's `SEEK_HOLE` scanned to the end of the written run, under the writers' lock.
A Python version of the floor program took 0.57 s for the 256 files, so it did not become a benchmark column.
