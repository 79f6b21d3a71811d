# Namespace calls on many nodes

## Problem

On 256 machines with a round trip of 2 ms, a serial `mkdir` took 46 to 71 ms on an idle store.

## Method

Real daemons with an address each, in one namespace whose packets a TUN device delayed by 10 ms for a round trip. A temporary log had each request.

**Wrong guess:** that `mkdir` visits or recalls all nodes. It sends the same requests on any number of them:

| Step | Round trips |
|---|---|
| The kernel's lookup | 1 |
| Listing the entry's shard in the directory, until that is spread over all | 2 |
| The create and its replication | 2 |
| The first grant of space between two nodes | 1 |
| **A new connection** to the primary, and another from there to the backup: TCP, the greeting and the proof | 3 each, and ARP |

On a new store of 256 nodes, nearly each of 257 calls pays for all of these.

## Result

Round trips through the mount on a new store: the mean of 40 calls, or one call for the last three rows.

| | 16 nodes, before | 64, before | 64, after | Change |
|---|---|---|---|---|
| `mkdir` | 8.3 | 12.0 | 6.3 | A node opens its metadata connection to each other host at its start |
| Exclusive create and close | 7.9 | 9.5 | 6.3 | The same |
| `rename` | 9.2 | 14.5 | 6.3 | The same |
| `unlink` of that file | 8.2 | 11.1 | 7.3 | The same |
| Listing a directory that all nodes have just changed | 9.0 | 12.9 | 11.0 | The rate limit of flushes delays only the next one. It was 51 ms on 256 nodes |
| Its `rmdir` | 9.6 | 13.1 | 9.6 | 128 batches and 256 recalls in flight, instead of 16 and 64 |
| `O_TRUNC` of a file that may be in all shards | 41 | 141 to 156 | 23 | Eight rounds of calls, instead of 32 calls at a time |

The last row includes the processor time for 4,096 requests on a busy machine. The simulator counts the rounds (`FanOutTest`): a truncate took 14 on 8 nodes
and 62 on 32, and now at most 8. The check for entries took 2 on 20 nodes and 5 on 80, and now 1.

## Options that were not built

| Option | Why not |
|---|---|
| Connections ahead to the same host too | 1,000 daemons on one machine would need a million, and their round trip is short |
| A handshake in which the client speaks first | It saves one of three round trips, and shows a proof to a peer that has given none |
| Listing the shard during the create | After a crash between the two, an entry would exist that no listing and no `rmdir` finds |
| A directory counts as spread after 16 shards | Listing 30 files would cost a message to each node |
| One trim request for each node | The node would have to pass on the sender's term, or a late trim could erase new data |

## What stands in the way

- A `mkdir` takes 3 round trips in a spread directory, and 5 in a small one.
- The calls of a trim are limited to one for each 4 KiB of the metadata cache: 512 with `--memory 512M`.
- A listing fetches 4,096 shards ahead, so a spread directory takes a round trip for each 64 nodes.
- The inode of a shared file has a row for each writing node, and each registration and flush decodes and replicates all of it. With 16 processes a node, a node
  sent 4.5 registrations and 10 flushes for the shared checkpoint, on 16 nodes and on 64. The busiest sender of replication sent 126 kB and 1,004 kB:
  8 times as much for 4 times the nodes. On 256 machines the busiest node sent 47 MiB more than the mean, and that phase took 4.4 s against 1.8 s on 32.
  Such an inode has 6.3 kB with 256 writers, and takes 20 µs to decode and 29 µs to encode. A flush decodes it about four times, so those 47 MiB stand for 7,800
  mutations and about 0.9 s of one thread. With 1,000 writers the same arithmetic gives 13 s.
  That this primary is the limit on 256 machines is inferred, not measured. A record for each writer, or one mutation for many flushes, would remove the growth.
- A rank of that checkpoint writes its 22 records one after another, and the ranks of a node write into the same chunk. So each step waits for one pair of nodes, also a slow one.
- A removal costs one request, two recalls and one replication, on 16 nodes and on 64.
