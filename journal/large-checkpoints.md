# Checkpoints of millions of entries

## Problem

The drain's leader has about ten ordered tables of all entries of a checkpoint. It processed each in one callback, so a million
entries [cost it the lease](bugs/checkpoint-large-directory-evicts-leaders.md). The scan and the list of inodes were the first
to do so, but a round and a commit have about forty such passes, counting copies and destructors.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Faster tables | It moves the limit |
| Yield in every loop | Copies, comparisons and destructors are no loops of ours, and `mayfly recover` shares the planning functions |
| Run the whole leader on another thread | It uses the view, the endpoint and the cuts, which the nodes' requests change |
| **Pure passes run on a staging thread, and the others yield after 2,048 entries** | Snapshots become immutable and shared, so no task changes what a thread reads. Smaller checkpoints never suspend, so their timing is unchanged |

A posted callback is no yield: the executor runs it before it releases its lock. A step therefore ends with a timer of 20 µs.

The cut used to follow its confirmation in the same callback. Now the leader refuses overwrites until the cut exists, and the cut
takes its count of joins from before the confirmation.

## Measurement

The test counts the bytes of small objects that one event of the simulator allocates or frees, during two commits. Its maximum was:

| Version | 2,500 files | 10,000 files |
|---|---|---|
| Everything on the executor (the planted bug) | 763 kB | 3,525 kB |
| First attempt | 381 kB | 1,398 kB |
| With a yield before each part of `WatchInodes` and `ReplicateCut` | 332 kB | 331 kB |

I had assumed that every call to a node suspends. The leader also holds the plan, and its calls to itself complete within one
entry of the executor, so it built its own replica of the cut at once. Only the count showed that.

A restart with 1,048,576 files on three daemons now starts COMMAND without an eviction, on a machine with a load average of 50 on 32 cores.

## What still grows

These passes allocate nothing for each entry, so the test does not see them. None was timed.

- Each node's hash table of watched inodes is rehashed, and swept at the end of a round.
- After a view change the leader lists the pinned files, and before the first clone it sums their sizes.
- The leader checks the committed snapshot for unclosed files when it starts and at the end, and an unclean one after its commit.

## Cost

`mayfly checkpoint` for 16,384 files on five local daemons, three calls in each of three alternating runs, at load averages of 50 to 95:

| Version | Medians of the runs | Slowest call |
|---|---|---|
| Before | 0.16 s, 0.29 s, 0.26 s | 0.38 s |
| After, with [the polled declaration](declaration-lifetime.md) | 0.19 s, 0.18 s, 0.27 s | 0.29 s |

The difference is within the noise.

## Limits and timeouts of a checkpoint

These were read in the code. The needs are those of 16,384 ranks on 256 nodes.

| Limit | Needed | Beyond it |
|---|---|---|
| 2 KiB of the leader's store for each entry | 2 GiB for 64 files a rank | The round fails with a message |
| 16,384 unclosed files on one node | 64 ranks' files | Every file with a writer counts as unclosed. The commit is unclean anyway |
| 100,000 inodes that a node learns between rounds | Its ranks' files | A round without a cut |
| 50,000 cached directories, and as many new entries | 64 ranks' | Requests for the parents; memory |
| 64 KiB of uncommitted paths in a reply | About 1 MB for a log of each rank | More replies |
| 3 s for each call of a round | A call has at most 2,048 inodes | The round is repeated |
| `--io-timeout` for a lock, a declaration and a marker | Counts from the last progress | An error, or a skipped generation with a warning |
| `--archive-timeout` for the last commit | Counts from the last call that has returned | The files are saved as partial |
| `--io-timeout` for the results that a removal waits for | Their backlog, which grows with the job | The generation is skipped with a warning |

The last is still a fixed timeout around work that grows. Measuring it from the last progress would block the program's `unlink` or
`rename` for the whole backlog, which the manual excludes. That was not tried.
