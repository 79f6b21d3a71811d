# Prefetching during an import

## Problem

The overlapped whole run (`python3 -m benchmarks.staging`) took 23.1 s for 20 s of computation, and the
target is 22 s. The archive's cap sets a floor of 20.42 s: the first step's 60 MB must arrive before it
(0.21 s), and the last step's 30 MB must be written and read back after it (0.21 s).

I logged each transfer of the stand-in archive and each step of the job. Seconds on a quiet 32-core VM, one
typical run of three each:

| Part | Floor | Before | After |
|---|---:|---:|---:|
| Bring-up and the interpreter's start | | 0.15 | 0.16 |
| The first step's input | 0.21 | 0.44 | 0.32 |
| Later waits for the archive | 0 | 1.29 | 0.05 |
| The job's reads and writes of the store: 31 times about 20 ms | | 0.61 | 0.61 |
| Barriers and preemption | | 0.16 | 0.08 |
| The job's exit and the final stage-out | 0.21 | 0.25 | 0.26 |
| Teardown | | 0.05 | 0.05 |
| Total, with 20 s of computation | 20.42 | 22.95 | 21.53 |

The background import went through the input from its start, while each process read its own block. So
steps 2 to 8 each waited 0.1 to 0.25 s. The real job is worse off: a directory of millions of files is
imported in the archive's hash order, so reads would miss until the import ends.

## Options

Only the bold ones were built.

| What is next? | Assessment |
|---|---|
| The next name in sorted order | Right for any names, but it needs a sorted list of 8 million names, or a query of all shards for each file |
| A stride learned for each process | It would also cover a round-robin assignment in a large directory. The file system layer does not know processes |
| **The next chunk, or the name with its number incremented** | No state for a process, and one lookup. It does not help names without a counter, or random access |

| At which priority? | Assessment |
|---|---|
| First among the background work | A wrong prediction would cost nothing. But a node runs one background operation while there are demands, so on an archive with a high latency the prefetches would never catch up |
| **As a demand** | No new message. A credit stops wrong predictions after 256 on each node |

## Each change's gain

Milliseconds that a step waits for its input: medians of five alternating runs, with a sleep for the
computation, at a load average of about 100. About 55 ms is the store's own I/O at that load.

| Change, cumulative | Step 1 | Step 2 | Step 3 |
|---|---:|---:|---:|
| None | 480 | 292 | 267 |
| Prefetch as soon as a read returns | 585 | 65 | 50 |
| A promoted background read switches to pieces of 1 MiB (removed again) | 501 | 63 | 64 |
| The prefetch is delayed by the read's latency | 415 | 65 | 53 |
| One background operation on each node from the import's start | 346 | 54 | 61 |

- **The prefetch made the first step slower.** Those of the processes that were served first competed with
  the reads of the last ones. The delay is long exactly when reads wait for the archive.
- **The larger pieces** were worth nothing after the last two changes (371 ms with them and 367 ms without, in a
  second series), and nodes of 32 GiB or more have them anyway.

On the quiet VM, three alternating runs took 23.1, 23.1 and 23.0 s before, and 21.5, 21.4 and 21.5 s after.
The main job, whose archive is on tmpfs and which does not compute, is unchanged or slightly slower: 5.5 to
5.7 s before (without the first round on the new VM) and 5.6 to 5.9 s after.

With 16 processes that read their own ranges of one file of 0.96 GB, on the busy machine, the waits of eight
steps fell only from 1.56 s to 1.43 s. The first step rose from 0.68 s to 0.83 s, and the third fell from
0.31 s to 0.08 s. That file has arrived after four steps in either case.
