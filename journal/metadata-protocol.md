# Metadata protocol: holders, rename and locks

The options here were compared by counterexample and by counting messages, not by building each.

## Open files and caching share one mechanism

A descriptor must keep working after `unlink`, so the primary must know who may have a file open.
Replicating that would make each of up to 600 million opens a mutation, and a close message would
double the requests. The primary instead keeps an unreplicated table of nodes that have looked the
file up, and asks them when it matters. That table is a table of read delegations in all but name,
so entries and attributes were cached under it from the start.

| Question | Options | Choice |
|---|---|---|
| How does the table shrink? | Nodes send releases, or the primary recalls old rows | Recalls. A release can cross a new grant and needs its own ordering rule; a recall already has one |
| When is an unlinked open file freed? | The last close sends a message, or the primary polls | Polling, backing off to 1 s. No state on the node can be lost in a failover |
| A recall overtakes the reply that it takes back | Sequence numbers for each key, or watching requests in flight | Watching. It keeps no state for files that the node has forgotten |

## Rename

Classic two-phase commit prepares both entries: five replicated steps in sequence. Letting the target
decide, in the same mutation that links the entry, takes three, and a fourth in the background.

Locking entries in key order would have needed the coordinator to be whichever side sorts first.
Instead the target never waits for another transaction; it refuses, and the client tries again.

A counterexample found on paper: the client's hold on the target directory is what keeps `rmdir` away.
If the client times out or is evicted while the transaction goes on, `rmdir` succeeds and the file
is linked into a directory that no longer exists. So a rename is never abandoned (the caller only
stops waiting), and the target refuses a transaction whose requester's lease id has ended.

### Starvation at the rename lock

A move that found the lock taken aborted and retried, so an old move had no better chance than a new one.
On 252 machines, three of 1,681 moves [timed out](separate-machines.md#the-storms-at-commit-bf6973a) after
60 s, where the median was 6 s. No smaller test had had enough concurrent moves.

| Option | Verdict |
|---|---|
| Wait at the lock, in order | Reasoned only. A waiter's prepared entry would block lookups and listings for the whole wait. And a holder that replaces a waiter's target directory would drain that waiter: a deadlock |
| Keep refusing, and grant only to the oldest move | Reasoned only. The lock would be idle for half a backoff, up to 50 ms, after each move |
| **Grant to any of the oldest few** | Built. It adds no waiting, and the queue is volatile: a failover loses only the order |

200 processes on 200 local daemons each moved a directory back and forth for 8 s, in runs that alternated
with the old code, three for each variant:

| Moves that may take the lock | Moves a second | p99, s | Longest, s |
|---|---|---|---|
| All (six runs) | 277-312 | 3.9-4.5 | 6.1-8.4, about the whole run |
| The 16 oldest | 119-133 | 2.6-2.8 | 3.0-3.2 |
| **The 64 oldest** | 207-224 | 2.4-2.7 | 3.8-4.0 |

I had expected no loss of throughput. But new moves, whose backoff is still short, had kept the lock busy, and
old ones retry only about ten times a second. The run on 256 machines had the limit of 16.

Refused moves still cost mutations. In the simulator, 512 concurrent moves out of one shard timed out with
and without the queue.

### No lock at all

| Option | Verdict |
|---|---|
| Queue for the lock before preparing the entry | Reasoned only. No wasted mutations, but still some 300 moves a second for the whole store: 55 s for 16,384, against a timeout of 60 s |
| Mark the moving directory, and refuse a move that meets a marked ancestor | Reasoned only. Moves into a directory would starve while one of its ancestors keeps moving |
| **Store the pending target, and search through both parents** | Built. Only moves that could really form a cycle conflict. The lock and its queue are gone |

The argument is in `src/metadata/namespace/directory_moves.h`. Two things were wrong in the first sketch:

- `SetParent` was to erase the pending move. A new primary repeats that step, and would then overwrite the
  parent that a later move had set. So the record stays until the rename is forgotten.
- Finding the directory among the ancestors was to mean `EINVAL`. But the search is not atomic: the target can
  leave a directory that then moves below the searched one. The path is now read twice, with a move count.

| Concurrent moves into one directory | The lock | Pending moves |
|---|---|---|
| 1,024 processes on 16 local daemons, busy machine, one run | 3.4 s | 0.8 s |
| 16,384 processes, the same | 42 s | 17 s |
| 1,024 in the simulator, 8 nodes | | 11,674 requests |
| 16,384 in the simulator | | 194,849 requests, 12 ms |

The kernel serializes the moves of one mount, so the daemons saw only 16 at a time; the simulator has all in
flight. In a ring of 100 moves, exactly one fails with `EINVAL`.

## Truncate

The plan had a generation number on every data write. That needs a record for each file in each
shard that might get a chunk. Draining the registered writers first makes it unnecessary: live
writers have nothing in flight, and evicted ones are fenced by the epoch of the trim request.

A drain waits for a node's writes, so a write, an append reservation and a size update must not wait
for the inode's latch. The first sketch deadlocked there.

## Locks

Locks could have been volatile, like holders. We replicate them: recovery would otherwise have to
decide the fate of grants in flight, and a wrong guess breaks mutual exclusion. The cost is a
mutation for each lock and unlock.

## Review by reading

Each suspicion was reproduced as a deterministic test. Work on random seeds arrived at the first
two, and at the sole survivor's open files, independently.

| Defect | Effect in the test | Fix |
|---|---|---|
| A create or rename held its directory while it waited for an entry, whose transaction was draining that directory | Deadlock, until `EIO` | Such a request is refused and repeated |
| Background steps took `EROFS` as final | A decided rename was aborted, leaving two names. After a pause of one of two nodes, a lock was never released and a size never published | Only requests that an application waits for are refused |
| That fix left the cleanup of a refused `open` waiting | The second `open` for writing gave `EIO`, not `EROFS` | The `open` is refused before it has a handle |
| A lock refused with `EROFS` stayed noted | `close` of a readable file failed | The note is erased |
| A sole survivor opens files without a hold | The returning peer's `unlink` freed an open file | Holds are restored when the peer returns |
| A recovered holder row had serial number 0 | A retried release erased the row of a file that was open again, and `unlink` freed it | Only a recall removes a recovered row |
| `rmdir`, rename and size rebuilds waited for a shard without a deadline | After two crashes, intact directories and files gave `EIO` | The checks time out after 10 s; no rename starts towards a waiting shard |
| Concurrent `O_TRUNC` opens were not coalesced | 200 opens on 5 nodes sent 800 recalls | A truncate to 0 that waited while another took effect shares it: 4 recalls |

One case remains: a rename that is in flight when both holders of its target crash. Its outcome is
unknown, so its source stays prepared until they restart.
