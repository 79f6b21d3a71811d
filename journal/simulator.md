# The whole-cluster simulator

## Problem

The protocol's failures need a fault inside a window of a few hundred microseconds, often followed
by a second one. Real daemons reach such a window rarely and never twice. The rules of the first
checker were written from the promises and `fs/api/file_system.h`, before the implementation existed.
The lock rules and the refinements under "Wrong guesses" came after reading it.

## Decisions

The rejected options here were only reasoned about.

- **Record a history, instead of comparing with a model step by step.** A model in lockstep allows
  one operation at a time, and most of the bugs below need two.
- **Search for an order only in the namespace.** Data is not linearizable by design, so bytes, sizes
  and modes are checked against intervals, with no search.
- **Follow all orders at once, instead of backtracking.** A paused node keeps an operation pending
  across hundreds of others, and backtracking would revisit all of them. The search applies a
  mutation only when it or a dependent operation ends, and names the first unexplained result. It
  agrees with an enumeration of all orders on 20,000 random histories, and no seed has reached its
  limit of a million prefixes.
- **Bursts.** Faults last seconds and operations a millisecond. A steady load that keeps operations
  in flight would need about 100,000 of them in each seed; bursts around faults need 330.
- **A process for each seed.** Aborts and endless loops need no special handling. A quarter of the
  CPU time is system time, probably for that reason.

## Bugs found

Seed numbers belong to the build of that moment. The first run failed 62 of 200 seeds.

| Seed | Effect | Cause |
|---|---|---|
| 5 | Mutations hung after an eviction | They were sent under lease id 0, and looked like delayed duplicates |
| 51 | Deadlock | A create or rename held its directory and waited for an entry whose `rmdir` drained that directory |
| 314 | Deadlock | The same through the directory's latch, taken for a deposed primary's request |
| 302 | Leaked writer, unpublished size | The background part of `close` took `EROFS` as final |
| 247 | Shard never protected again | Both holders rejoined at once, and the in-sync backup refused backfill |
| 4284 | Store stopped for good after one crash | The leader evicted a suspected live node and kept a dead one as one of the last two |
| 4603 | **Acknowledged data overwritten** | An append's offset ignored the unpublished writes of an evicted node |
| 1169 | Open file freed | A sole survivor opened it without a hold |
| 2878, 3142 | `EIO` from `close` or create | The file was freed between two steps of the operation |
| 470 | Livelock | Every retry of a grant started a shrink of the holder table, which recalled that grant |
| 25864 | **Refused open emptied the file** | `EROFS` came after the truncate of `O_TRUNC` |
| 47156 | **Append present twice** | It restarted after an eviction and a truncate to a larger size |
| 57421 | Metadata never freed | Cleanup intents accumulated during a fault, and each used a retry slot |
| 26292 | `ENOSPC` on an almost empty node | The unused part of each reservation never returned to the backup |
| 74558 | Open file freed | The first fix for 3142 also ignored a timeout of the hold |
| 231, 1833 | **Short read through a writable handle** | The reader trusted a cached size from before a truncate. The primary also did not measure for a reader whose registration had ended |
| 13922 | **Stale read of a node's own write**, or an abort | A sole survivor's reply omits the writers, and the earlier delegation then let the block cache serve the file |

## Wrong guesses

- A resumed node gets `EIO` for a freed file before its own view shows the eviction. Causes are now
  judged by the latest view on any node.
- "Lookups are always linearizable" is false for two members that cannot reach each other: neither
  can know whether the other received the mutation in flight.
- "One crash is always tolerable with three members" is false if the node crashes just after the
  leader chose it as one of the last two, or if it alone knew that a third had joined. The quorum is
  then lost. The second case occurred in 3 of 100,000 seeds; both now count as excess faults.
- `O_TRUNC` can empty a file that the open does not return, because the file is freed first.
- Writes first took their data from one shared pool of 1 MiB. Two failed appends overlapped in it,
  and the checker mistook one for the other. Each write now has fresh random bytes.
- The first "small" stores gave 4 `ENOSPC` results and 136 disk reads in 600 seeds. Only the printed
  totals showed that. With smaller stores and larger writes it is about 1,100 and 15,000.
- In such a store one shard can exceed the re-protection reserve. The shard then stayed syncing even
  when another node had space, and the checker accepted that until the review below.

## Review of the changed tests

By an engineer who wrote neither the code nor these tests.

| Change | Verdict |
|---|---|
| `RestartedVoterDoesNotCompleteAQuorum` | Stricter. It still forbids a new epoch, and now also a lease. The planted bug still changes the result |
| `LateNodesAreNotEvicted` | Stricter: the same limits with 20 seeds, the original one included |
| Causes judged by the latest view on any node | Sound. The namespace check still requires that the file had lost its name |
| Lookups of two separated members | Acceptable. It needs a sole survivor and an unacknowledged mutation of that name. It is wider than necessary: the result is ignored, not limited to the two possible ones, and for an operation by file id any name counts |
| `O_TRUNC` on a file that is not returned | Sound. It does not apply if the file is seen to exist afterwards |
| `EIO` for an append cut by an eviction and a truncate | Sound. It needs both, and the alternative is a duplicate |
| A dead node among the last two members is an excess fault | Necessary, but it would also excuse the bug of seed 4284, which had no other test. `DeadNodeIsNotLeftAsOneOfTheLastTwoMembers` now covers that. The allowance is a real exception to surviving one crash: the leader counts a node as alive for 1 s after its last renewal |
| `EIO` for reads once a damaged disk held an only copy | A double fault, so acceptable. It is wider than necessary: it covers every later read of any file. Wrong bytes still fail |
| A full store may stay syncing | Too weak: it hid the missing replacement of a full backup. A shard may now stay syncing only if it exceeds half the free space of every other node |
| Leftover metadata of 4 KiB instead of 2 KiB | Not justified. 2 KiB is restored, and holds without a further fix |
| `close` on a sole survivor gives `EIO`, not `EROFS` | Sound. `EROFS` means that nothing happened, but this close takes effect when the peer returns, which both tests still assert. It costs a wait of the whole I/O timeout. The earlier expectations were never committed, so only the present ones were read |

The review also made the checker require that a read through a writable handle sees every
acknowledged write. That failed 16 of 3,000 seeds, some before any eviction (seeds 231 and 1833 above).

## Planted bugs

Of 43 planted bugs, 31 made at least one of the first 2,000 seeds fail. Directing faults
at the primary of a syncing shard raised `merge_skips_overlays` from 2 in 2,000 seeds to 9 in 870,
and `promotion_skips_uncertain_changes` from 0 in 2,000 to 2 in 3,000.

The other 11 have only directed tests:

| Rules | Probable reason |
|---|---|
| `backfill_never_yields`, `truncates_not_coalesced` | They affect speed only |
| `no_reprotection_reserve`, `space_not_secured`, `holds_not_restored` | The checker accepts the resulting outcomes |
| `count_lease_from_reply`, `keep_old_lease_table`, `renew_without_quorum`, `vote_after_restart`, `earlier_term_accepted`, `evicted_requester_linked` | A client must act within a short window after several particular faults |

## Cost

100,000 seeds (33 million operations, 95,000 evictions) took 63 CPU minutes: 8 min 43 s with 16 jobs
on a 32-core machine whose load average was above 100. With less other load, 40,000 seeds took 83 s
with 16 jobs. Under ASan and UBSan a seed takes about 0.4 CPU seconds.

## A write that arrives after a truncate

Of 100,000 seeds, only 98493 failed: 656 bytes stayed in an empty store. An append had timed out
during a partition while another node truncated the file. A truncate lowered the inode's chunk limit,
so the delete did not visit a chunk that the late write could still fill. The limit is no longer
lowered. A timed-out write that arrived after its file was freed still took space until the job ended.
The writer's node now keeps the file in use until the chunk's primary has answered a `CancelRequest`,
which counts as the write's last attempt. Two other fixes were only reasoned about: a tombstone for each
freed file in each chunk's shard could never expire, and repeating the write without a deadline would
keep its buffers outside every pool.

## A close that ends the creator's registration

The next 100,000 seeds failed only 74238: a file was freed while its creator had it open. The reply
to the create was delayed. A second process on that node opened and closed the file meanwhile, which
removed the node's one writer registration. Now a node that has not seen a file's create reply waits
for its pending creates in that shard before it unregisters. `PendingCreateTest` fails without the rule.

## The sweep after migrations, imports and delegated locks

These features had each passed some thousands of seeds. At cff5308, 12 of 100,000 failed. Each was
diagnosed with that commit's binary, or with added log lines, which leave a run unchanged.

| Seeds | Effect | Cause |
|---|---|---|
| 34068, 54782 | **A backup lacked an acknowledged write** | While it migrated, it acknowledged the target's sequence number. It had dropped a mutation as out of order that reached the target in order, and the migration was then aborted |
| 39640 | **Acknowledged data became a hole** | One view change protected a shard and evicted its new backup. That copy never saw the protected state and kept its overlay. As the first fallback copy it returned only the overlay, and the repair of a corrupt block stored the empty result |
| 26264 | **A directory's id later named a regular file** | A sole survivor showed an uncommitted inode. Its term ended before the commit, and the next primary allocated the same id |
| 16161 and five others | A lock outlived its handle | An exclusive `flock` request timed out, and took effect after the unlock at `close`. It is now cancelled first |
| 90011 | A demanded listing waited for background work | It was already queued for a background slot, which a slow entry of another directory held |
| 51091 | The checker rejected a valid history | It dropped a sole survivor's lookup, the only source of the id of a directory whose `mkdir` had timed out. Such a lookup is now indeterminate |

Ids now grow by 65,536 for each epoch before their primary's term. That needs no record, and leaves
room for 2^27 epochs. It assumes that a primary has fewer than 65,536 uncommitted creates. Hiding
uncommitted records from a sole survivor's clients was only reasoned about: it needs a second version
of each record.

Wrong guesses: 39640 has dozens of migrations, so it first looked like 34068. The changed replay of a
later build says nothing either: with the lock fix, 16161 passed, but its run differed from the fourth
second on, long before the lock request. Each fix therefore has a directed test.

The next sweep, at bd81acd, found an older bug with seed 40232: **`ENOTEMPTY` for an empty directory**.
Its last entry had been renamed and was visible under the new name, but the source's shard still held
it as prepared. The removal is now retried. Waiting for the entry could deadlock two renames that
replace each other's parents, and an entry that the same rename has prepared must still count.

### The search's cost

Seed 14681 of an earlier build exceeded the CPU limit in the checker. Twelve indeterminate creates and
renames stayed pending across hundreds of operations on four names, and the search followed every
subset that could have taken effect. It now allows 0, 1, 2 and more of them in turn, and rejects a
history only after a pass that excluded no order. On a busy machine, that history takes 15 ms instead
of 124 s. An invalid history costs up to one pass for each indeterminate operation.

## The sweep after local placement

At 6f26a2d, seeds 0 to 99,999 were clean: 38 million operations, 105,000 evictions and 577,000
migrations, in 35 s on 16 machines of 8 cores. Seed 14681 takes 0.1 s. The next 200,000 seeds found two
bugs, so one clean sweep says little about a bug that needs 100,000 seeds.

| Seeds | Effect | Cause |
|---|---|---|
| 132319, 205216 | **Short read through a writable handle** | A sole survivor measured the size, which it cannot store, and the read then waited for memory. The peer returned, and a newer inode without its unpublished writes replaced that size. The read now measures after the wait, which also saves a request at the end of a file |
| 259278 | **An exclusive lock beside a delegated shared one** | The holder was restarted before its eviction, and the new daemon reported no lock. It answered recalls too, although its predecessor may only be cut off and still use its cache. A daemon without a lease id now refuses both |

Keeping the larger size within a generation was only reasoned about. The measured size can include a
write that failed and is never published, and the nodes would then disagree for good. The first
directed test of the short read passed without the fix: its stalled write had begun before the lease
expired, so the survivor measured with the newer version already.

### A write across the end of the first block

After a small header, a local range begins at 16 KiB, so one write to chunk 0 becomes two mutations.
The promises allow that: overlapping writes may interleave. But the checker required one write for each
chunk. The workload had hidden the difference, since only 4 of 3,000 seeds have such a write.

As an experiment, 70% of the opens that found an empty file with `O_CREAT` wrote a header of up to 512
bytes and then one or two blocks. 70% of the seeds then had such a write, and 100 of 7,283 failed.
The checker now treats offset 16 KiB like the end of a chunk, and that workload passes. The failures that
I read were of two valid kinds: concurrent writes that two shards ordered differently, and a write that only
one shard refused with `ENOSPC`. The latter was always possible across chunks, and is now documented.

## 800,000 seeds

At 019b963, with those fixes, the first 200,000 seeds were clean and 11 of 800,000 failed. One of 200,000
failed with the header workload.

| Seeds | Effect | Cause |
|---|---|---|
| 267798 | **An entry in a removed directory** | A `mkdir` timed out, which ended its guard of the parent. `rmdir` then drained the node and succeeded before the request arrived. The guard now lasts until the request is cancelled |
| 232170 and four others | **The store stopped for good** | The leader acted on a request to join that was seconds old. Its sender had died, and so had a member or a second such sender: two of four voters. Nodes now join only while the voters of the last two rounds are a quorum without them |
| 525698, 709933, 564897 | Thousands of migrations; a read that timed out; a crash of the final comparison | A node dropped an obsolete step only when it sent a renewal, so the injector's step began its migration again and again. Each view probably woke two readers, whose grants then recalled each other in a tiny holder table. Steps are now dropped at each view |
| 756620 | The checker rejected a valid history | A sole survivor saw a pending `symlink`. Its eviction reverted that, and the retry got `EEXIST`. The checker had allowed only retries that succeed or time out |
| 456883 | Not fixed: a renamed file had its old name again | Excess crashes lost the shard of the new name before the source learned the outcome. Keeping the entry prepared would make an intact file unreachable, so this is documented. The checker still rejects it |
| 486735 | A shard stayed waiting | The primary crashed during re-protection of a full store, and the node with the old copy had no space for the overlay. I first only documented this; see below |

Asking the joining node once more was only reasoned about: it leaves the same window for that node, and
its successor could answer. The rule leaves a window of 300 ms in which a member must die, after the
joining node has.

`overwrites_not_fenced` and `stale_backup_serves_reads` each passed 100,000 seeds, so only their directed
tests cover them.

## A million seeds

At 5334412, 4 of 1,000,000 seeds failed, and no earlier cause other than that of 486735 returned.

| Seeds | Effect | Cause |
|---|---|---|
| 82175, 394983 | **A shard stayed waiting** | The store was not too small, as I had assumed. The node with the old copy had rejoined and become the shard's new backup, and that copy's backfill occupied the space that the merge needed: 164 of 268 KB. A merge now frees it first. A node that is full of other data still cannot merge |
| 308175, 695379 | `ENOENT` for a name of the input | One of two separated members showed an uncommitted imported directory, and the workload used its id on the other. That node took the missing import record for a finished import. It now waits for its peer. Real clients do not pass ids between nodes |

At 4ce43fb, seeds 0 to 499,999 were clean: 185 million operations, 528,000 evictions and 2.6 million migrations.
At bf6973a, 8d3c8f6 and c603db2, with the shared-file workload, seeds 0 to 99,999 were clean: 37 million operations and 106,000 evictions.

## Partial failures

The sweep now counts the seeds that reach each partial failure. That showed what was missing: no slow node, each
kind of disk fault in only 1.5% of the seeds, and a fence in 0.4%. Of 30,000 seeds at bd0a576:

| Fault | Seeds | Fault | Seeds |
|---|---|---|---|
| Failed disk | 1,315 | MTU mismatch | 4,667 |
| Hung disk | 1,362 | 20% packet loss | 2,833 |
| Full disk | 1,333 | Slow link | 2,825 |
| Read-only disk | 1,356 | Slow node | 7,265 |
| Slow disk | 2,139 | Eviction with a lock | 3,302 |
| Intermittent disk errors | 1,322 | Eviction with an unnamed file | 668 |
| Corrupt reads | 1,299 | Fenced operation | 223 |
| Corrupt stored block | 1,832 | Read-only store | 1,289 |

Besides the bugs in [checker-allowances.md](checker-allowances.md) and [failed-disks.md](failed-disks.md), the sweeps found:

| Effect | Cause |
|---|---|
| **A `link` gave `ENOSPC` and took effect** | Its retry was refused for space while the first attempt's transaction was pending. A retry now runs, and only its own mutation is refused |
| `EIO` for an intact block | The read shared a larger fetch that failed |
| Data stayed in an empty store | A new primary imported chunks before it was open, for an inode that a second failover undid. `wait_for_commit` returns at once while nothing is pending |
| `ENOSPC` in an empty store | All replies to `GrantSpace` were lost for 15 s, and each retry made the backup promise more. After a lost reply the primary now only asks for the total |
| A cached link count outlived its name | The inode's shard was lost, so nobody recalled the delegation. It now ends with the shard |
| A writer's unlock succeeded without publishing | The last node released its local lock without a message |

One cause remains. On a retired node with 149 kB for metadata, the overlay grew to 419 kB: it keeps the key
of every transaction, and a directory move was retried 16 times a second while a shard waited. The merge now gets its
space first, and moves no longer retry for a lock, but nothing bounds an overlay whose backfill cannot end.

An overwrite that left the sync state unchanged had been fixed in 847dbec. It did not return in 5,000 seeds with two or
three nodes, many pauses, and mostly writes and collections.

### Directory cycles

Two moves form a cycle only if each goes below the other's source. A profile with many random moves found the planted bug
in 2 of 1,000 seeds. Making the next client's move the opposite one raised that to 18, with the same 2% of the seeds. One of
those looped until its CPU limit, so a sweep now ends its other seeds when it has enough failures.

All planted bugs of `simulator_test` were still found, the slowest in 51 s on a busy machine. Their rates before and after
were not compared.
