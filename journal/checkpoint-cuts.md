# Checkpoints are cut at the marker's own call

## Problem

An independent tester (a model) found 14 ways in which a commit was wrong or never came. They shared two causes.
The leader polled the directory and reconstructed afterwards, from the ctimes of several hosts, which file was the
newest. And it assembled a state from several scans. Each earlier fix had added a heuristic, and some of those
heuristics were the new bugs.

## Options

| Option | Verdict |
|---|---|
| Order by the scan that first finds a change | A scan is no snapshot: it can find the marker before the part that preceded it |
| Hybrid logical clocks in the inodes | Ranks synchronize through MPI, which carries no clock |
| Lock all mutations of the store during a scan | One round, but it stalls the results, and waits for writes that wait for the archive |
| Lock only the directory's inodes | Chosen. It needs a second scan to prove that the set is complete |
| An `overwrite_count` in the inode, to recognize appends | A node cannot tell an append from its cached size. The cut's sizes, sent to all nodes, can |
| Clone every cut before the marker returns | Each generation would pay. Chosen instead: an overwrite waits for the clone of its own file |

[docs/checkpoints.md](../docs/checkpoints.md#cuts) has the protocol. Details that were decided by reasoning:

- The leader answers an overwrite at once with "not yet". A waiting handler would hold the receive credit that the
  clone's own calls need.
- A round uses only the markers whose calls are still waiting. After a timeout the program has gone on, and a late
  cut would be a mixed generation.
- A shell closes a duplicate before it writes, and FUSE releases asynchronously. So an empty marker is cut at the
  first close, and becomes ready at the release.
- Removals after the marker are committed only if the generation has added as many files with such names. "Older
  than the previous marker" was not enough: a generation may end with two markers.
- Without a declared marker the inference stays. Its order now comes from a message that each node sends to the
  leader before a change.

## Wrong at first

A second tester and a reviewer (both models) found eight defects in the first version:

- Any overwrite of an open part before its close was taken for a header update, so the next generation's bytes were
  committed. With one marker, that now voids the cut if the file has a committed version.
- The 30 s timeout made a log of a half-written part, over its committed version.
- A checkpoint that is its own marker waited for a new log without limit.
- A waiting cut kept a second deleted generation, and a program that used 38% of the store got `ENOSPC`.
- A marker that was emptied, and closed by a failure, ended half a generation.
- A part that was open but still wholly in a stdio buffer was committed with its old contents.
- An `fsync` through a second descriptor did not complete the marker, so its late close cut a later state.
- A marker that was created with `O_RDONLY` was never complete.

## Not solved

- A successor has the cut's list, but neither its open files nor its clones. It commits the cut only if the files are
  unchanged.
- Wall clocks are still compared in three places: among changes that precede a new leader, between a write and the
  termination signal (both only without a declared marker), and among the mtimes of one job's earlier reports.

## Cost

With 4 local nodes on a loaded host, writing a marker took a median of 6 ms in a directory of 2 files, also beside
6 busy writers of a shared file, and 350 ms in one of 5,000 files (one run of 8 s each). It was not measured on many hosts.
