# The stage-out on many nodes

## Problem

On 256 machines with a round trip of 2 ms, the stage-out of 32,768 results of 1 MB in one directory took 27.2 s, and 15.6 s in a later run, against a
limit of 1.2 s. Each machine sent twice the bytes that it had to, and was mostly idle. The archive was a second Mayfly store.

## Method

A preloaded library logged the start and the duration of each system call on the archive. It ran on 48 machines, and on one machine with two stores of 16 or 48
daemons, a mount of the archive for each daemon, and a TUN device that delayed all packets. That machine's load average was 40 to 130, so its
counts are reliable, and its times only where the link limits them.

| Call, on 48 machines | Count | Sum, s | Median, ms |
|---|---|---|---|
| `open` with `O_CREAT` | 6,145 | 2,439 | 353 |
| `rename` | 6,144 | 2,354 | 345 |
| `pwrite` | 24,576 | 275 | 7 |
| `futimens`, `close`, `fsync` | 6,144 each | 186, 86, 71 | 19, 9, 7 |
| `statx` | 21,971 | 170 | 2 to 9 |
| The directory's `open` and `fsync` | 315, 219 | 31, 18 | |
| `pread`, the verification | 30,720 | 22 | 0.3 |

**Creates and renames are 85% of the threads' time.** Linux holds a directory's inode lock during both, also across the server's round trips. So a node makes them one
at a time, however many threads it has: 44 ms for each file, and 5.7 s for 90% of 128 files. The remaining 10 s were one slow machine,
whose work [other nodes now take](staging-takeover.md).

Wrong guesses: the `fsync` and the verification cost little. The report's merge was already linear. Opening the directory for its `fsync` polls all nodes that
write to it, but those polls are shared. The sweep for leftovers is one listing of 6 ms.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| **A directory publishes its records in groups** | Each batch was followed by a call to the coordinator, and a small directory has a batch for each file | Simulator, 8 directories on 20 nodes: 88 calls, now at most 24 |
| **A listing takes about a batch from a node at each visit** | Above 128 files for each node it sent a message for each shard: 16,384 on 256 nodes, for two files each | Simulator, 48 nodes: 893 messages, now 392. Computed for 256 nodes: 1,024 |
| **A file is copied by the node that holds its data** | The inode's primary copied it, but the data is in the writer's local range | See below |
| **A chunk's reader fetches nothing beyond it** | Readahead fetched up to 8 MiB of chunks that other nodes copy | See below |
| **A large directory probes for case folding before its first copy** | At the 4,096th name, the probe's calls queued for the lock. They stopped the listing for 1.5 s on 48 machines | Not measured |

Bytes on the network over bytes staged out, with 16 nodes. Three alternating runs each:

| Input | Before | Copied by a holder | And without readahead |
|---|---|---|---|
| 512 files of 1 MB | 2.06-2.18 | | 1.06-1.07 |
| The same, seconds on one shared link of 1 Gbit/s; the limit is 4.1 | 9.1-9.7 | | 5.1-6.2 |
| 2 files of 200 MB | 3.66-3.78 | 3.45-3.54 | 2.96-2.99 |
| 128 files of 3.75 MB, 8 nodes, tmpfs as the archive | 0.82 | | 0.00 |

The large files took 2.5 to 3.2 s before and 2.3 to 5.3 s after, which that machine cannot tell apart. Their three remaining crossings are the archive's:
two copies and the read-back.

On 256 machines, the first two changes, a window of two batches for each node, the takeover and [warm connections](namespace-round-trips.md) together
gave 7.9 s against 15.6 s, in one run each.

## Finding the holder

The node that lists a directory asks each inode's primary for the local ranges of a batch, and then forms new batches by holder.

| Option | Outcome |
|---|---|
| The primary sends each file on | A batch becomes 32 batches of one file, each with a claim and an `fsync` of the directory |
| The holder writes, and the primary renames | It would serve precopies too. But the rename would need one more lookup under the lock |
| Every file goes to its holder | A single writer would create all files one at a time. A holder gets at most 8 more than 5/4 of the mean |
| The writer always copies a file's first 16 chunks | **Built, and removed:** the two large files took 3.4 to 4.6 s against 2.7 to 3.4 s. That is within the noise, but one node had 15 of a file's 48 chunks, and its writes to one file are serial too. It now does so only while it has many files. Otherwise the backups copy the local range |
| A query for every batch | **Built, and changed:** 512 directories of 8 tiny files cost 22% more bytes of messages. After 32 batches without a local range, a node now samples its small batches, which removes that |

What a node knows about a published copy moves to the inode's primary, where a repeated stage-out and a pass look for it.

## What stands in the way

**The directory's lock.** With Mayfly as the archive, a create and a rename take about eight round trips, so 128 files need over 2 s at 2 ms, and longer while
the link's queue is full. NFS and Lustre have the same lock with fewer round trips; neither was measured. Results in several directories have several locks.
The options, all rejected by reasoning:

| Option | Why not |
|---|---|
| Temporary files in a directory for each thread | It takes three of the eight off the lock. But Linux serializes renames across directories for each file system, and older Lustre does so for all clients |
| Final names in a hidden directory, which is renamed once | It takes five off. But an interrupted stage-out would publish nothing, and the temporary name is the fence against a resumed node |
| One rename for a precopy instead of two | A successor could not find the name that a hung call is about to rename. `RENAME_NOREPLACE` would fence it, but NFS refuses that flag |

With links of 300 Mbit/s, and before files were copied by their holders, 256 machines took 19.4 s: about 140 ms for each file, with the links at 40%. Probably
each of the 16 messages under the lock waits behind some node's 1 MB, which takes 28 ms. That is inferred, and only a link that lets small packets overtake would remove it.
The command took 5.5 s more, and its node was evicted at about the time of its start.

The final stage-out of precopies gains from the groups, the listing and the window, but makes two renames for each file under the lock.

A pass still runs on the inode's primary, which keeps the table of precopies, so the first chunk of a precopy crosses the network. So does a file that is staged out again
to another path.
