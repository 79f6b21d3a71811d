# Hard links, FIFOs and sockets

## Problem

`link` returned `EPERM`, on the assumption that programs fall back. zarr 3 does not: it creates a group with
`link` and `unlink`. `cp -a`, `tar` and `rsync -H` fail on trees with links, and Python's `multiprocessing`
cannot bind its socket if `TMPDIR` is in the store.

An entry lives in the shard that its name hashes to, and the inode in that of its first name. So nearly every
link spans two shards. The options were compared by counterexample.

## Adding a link

| Option | Verdict |
|---|---|
| The inode's shard counts first, then asks the entry's shard, as rename does | A link that fails with `EEXIST` raises the count for a moment, which misleads the lock protocol that links and then checks for a count of 2. And a concurrent `unlink` of the old name returns while neither name is visible |
| **The entry's shard prepares the name, and the inode's shard decides** | Built. `EEXIST` never reaches the inode, and lookups wait for the decision |

A new primary repeats the deciding request, so it must be idempotent. A decision record, as in rename, needs a
further stage that erases it. Instead each link has an id, the entry carries it through renames, and the
inode's shard keeps one record for each. The first name needs only a flag, so other files pay nothing.

## Dropping a link

An `unlink` of an entry whose inode was elsewhere used to reply at once and tell the inode in the background.
With link counts that is a wrong answer: zarr's `link`, `unlink`, `stat` would show 2. The simulator finds it
within 200 seeds (`link_dropped_after_reply`).

| Option | Verdict |
|---|---|
| The handler waits for the background step | A retry after a failover gets the stored reply without waiting |
| The client repeats that step itself | One more request, and a `link` can still revive a file whose last name is visibly gone |
| Wait only if the file has several names | The entry's shard does not know, and the client's knowledge can race with a `link` |
| **The transaction of `rmdir`, generalized** | Built. It is linearizable, and adds no code path |

The price is latency, for files that were renamed or linked: their `unlink` takes three replicated steps in
sequence instead of one, and a rename over one takes five instead of three. The number of requests is the same,
and the main job and the create storm have no such file. Only an S3 `PUT` over such a name still drops the link
in the background, because its condition and annotation must be one mutation.

Requests that meet a prepared entry are normally refused and repeated, to avoid deadlocks. Many renames over
one name would then mostly back off. These two transactions wait for no directory and no other transaction, so
their entries are marked as awaitable, and 40 concurrent renames send 40 requests.

A sole survivor derives a prepared entry from the deciding shard. It used to report a replaced directory as
missing; for files that would break "opening a path that is being replaced does not fail", so it now finds the
replacement.

## The checker

21 of the first 2,438 seeds failed, all through my model. A rename between two names of one file changes
nothing, and the search applies such operations as early as possible. But this one could have had an effect a
moment later, after one of the names had changed. It is now ordered like a mutation.

## FIFOs and sockets

The store holds only the inode; the kernel connects the processes of one node. It sends FUSE no request when
one is opened, so the store frees an unlinked FIFO that is still open, as it does a removed directory, and
`fstat` failed with `ESTALE`. The kernel cannot be asked for its copy of the attributes, and a reply with
another type marks the inode as bad. So the mount retains the attributes of open directories and of the 1,024
to 2,048 most recently used FIFOs and sockets.

A stage-out leaves them out and names them, but does not fail: a socket that a program left in `TMPDIR` holds
no data, and a failed stage-out would keep the job's nodes. They get no line in the report, whose format is
released and whose lines `mayfly verify` compares with the archive.

## pjdfstest

With links, FIFOs, sockets and directory times, 3,661 of its 8,792 checks pass, up from 3,002. As in
`application-compatibility.md`, each failure got the class of the first rule that reproduced it on ext4, here
through a wrapper of the test program. I read the 19 that no rule explained: `atime` (12), the link count of a
directory (4) and `chown` to another user (3). Under the preload library 7 more failed, which pass an invalid
pointer as a path and expect `EFAULT`.
