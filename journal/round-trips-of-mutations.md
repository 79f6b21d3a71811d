# Round trips of create, write, close, truncate, rename and unlink

## Problem

A profile of small creates and removals (4 local daemons) is flat: no function of the daemon has 2%, and the kernel and
libc have 72%. So the cost is the number of messages. Two copies need two round trips for each acknowledged step: to the
primary, and from there to the backup. Create, write and close took 9 calls where those three steps need 6.

## Result

Requests that primaries served for one operation through the mount: the mean of 80 to 100 files on 4 nodes. Replication
and recalls are not counted; each mutation adds one replication. The machine was too busy for timings.

| Operation | 4576d21 | Now | Of which the kernel's lookups |
|---|---|---|---|
| Create, write, close | 5.0 | 4.0 | 1 |
| `O_TRUNC`, write, close of the node's own file | 7.0 | 3.0 | 0 |
| Unlink of the node's own file | 2.0 | 1.0 | 0 |
| Open, append, close | 7.0 | 4.0 | 0 |
| 7.5 MB in 8 writes | 15.1 | 12.4 | 1 |
| tifffile's sequence for 4 MiB | 17.6 | 14.0 | 1 |
| Rename of a file that the node lacks | 5.0 | 5.0 | 2 |

`tests/unit/metadata/folded_requests_test.cc` pins the sequences. What each change saves by itself, in round trips with
replication:

| Change | Saves |
|---|---|
| The confirmed last close ends the registration, so the release sends nothing | 2 for each file, after the close has returned |
| The writer keeps the name and the inode delegated | 1 lookup before its own unlink, rename, `stat` or open. Another node's unlink pays 1 recall, beside those of the readers |
| A write beside the inode, and `ReserveAppend`, carry the announcement | 2 after each open, `fsync` or close of a duplicate |
| `AddTruncatingWriter` registers and truncates, and does not drain its sender | 5 of the 7 of `O_TRUNC` |
| A create of an existing name answers with its lookup | 1 |
| A create brings the local range of the node's last two files in the directory | 2 for each extension of the range: 4 for 7.5 MB |
| A transaction replies once the deciding shard has committed | 1 of the 6 that a rename waits for, and 1 for `link`, `rmdir` and the unlink of a renamed file |

The last close is a guess of the mount (see `find_file_holder`). If it is wrong, the next write registers again, and so
does the announcement after 200 ms. Until then the file counts as closed, as it did for an eviction before.

## Shared files

All calls of 4 writers on each node, with 47 KB records. They were counted by a temporary log in `Endpoint::serve_frame`.

| Step | Before, 8 and 32 nodes | Growth | Trial | Growth |
|---|---|---|---|---|
| `O_WRONLY`: `fsync` | 40, 608 | 15 | 16, 64 | 4.0 |
| `O_WRONLY`: write and close, one after another | 275, 1,863 | 6.8 | 193, 772 | 4.0 |
| `O_RDWR`: `fsync` | 104, 1,184 | 11 | 48, 224 | 4.7 |
| `O_RDWR`: write and close, all at once | 173, 628 | 3.6 | 199, 767 | 3.9 |
| `O_RDWR`: write and close, one after another | 392, 3,528 | 9.0 | 359, 3,002 | **8.4** |
| Open a log, append, close | 429, 3,564 | 8.3 | 313, 1,126 | 3.6 |

The quadratic part was `UpdateMount` alone. A writer now registers whether it can read. That answers `kFindReaders`
without a call, which was the cost of the `fsync` rows, and write-only mounts get no request for writebacks.

The trial (commit 21cc5161) also omitted write-only mounts from the round after a close. That was wrong, and
`test_lock_from_the_end_uses_the_current_size` failed: the kernel resolves a lock from `SEEK_END` with its own size.
That part is removed. 

**The mount now corrects such a lock.** Its reply to the first call says that it needs no further sizes, and the primary keeps that in the
mount's row until the node can read the file. From then on the mount reads the `struct flock` of each `fcntl` lock on a file that it only
writes from /proc, and moves a range from `SEEK_END` to the true end. With a log open on every node, and one
append and close after another, the calls between nodes (TCP segments over two, with replication; three runs) were 84 to 96 on 8 nodes and 787 to 830 on
32. Now they are 67 to 76 and 338 to 357: 4.9 times instead of 9.1.

| Option | Judgement |
|---|---|
| A flag of the writer's registration, as in the trial | A mount under Yama must keep its calls, and would lose the cheaper `fsync` with that flag |
| Only for descriptors that the preload library has opened, since it revalidates before such a lock | A descriptor can reach a program without the library, whose lock would be wrong without an error |
| For a hidden call, lock the union of both ranges | Its unlock would leave a part locked |
| For a hidden call, `EINTR` as for writes | A wrong guess: the kernel turns it into `ERESTARTSYS`, and without a signal the program sees errno 512. It is `ENOLCK`, once |

**Also quadratic:** closes that extend the file one after another, beside `O_RDWR` descriptors. Each must raise the
kernel's size on every such node before it returns, because a page fault beyond that size raises `SIGBUS` without a
request, and FUSE does not report an `mmap`. Concurrent closes share a round, and a file that has its final size needs none.

## Not built

Create, write and close cannot fall from 9 to below 6 with these steps and this replication. All of these were rejected
by reasoning, without a prototype.

| Option | Why not |
|---|---|
| The inode on a shard of the writing node | It saves 2 for the write and the close, but the entry stays in the name's shard. Each reader would pay a second round trip, and each unlink a transaction |
| The writer as the second copy until the backup answers | It halves the latency but saves no message, and a new primary would have to wait for every writer's replay |
| No `IsChangeAwaited` for a rename to a free name | A rename that has timed out could move a source that the program has begun to write again |
| An unlink that replicates during its recalls | It cannot know whether the file is open, so each file would become an orphan and need a second mutation |
| Runs of chunks in one local shard, and batches of finished intents | They save 3 background calls for a file of 8 MB, whose data costs a hundred times more |
| Batches of mutations for one peer | The streams are per shard. With 64 shards on a node, two small mutations rarely share a primary and a backup at one instant |

## Wrong guesses

- The smaller number of requests changed the simulator's schedules, and 2 of 1,000 seeds failed. Both were
  [older bugs of appends](bugs/core-interrupted-append-misjudges-its-range.md).
- The prediction seemed not to work in the first measurement. Only one node wrote there, so it soon had its surplus of
  primary copies, and placed nothing locally.
