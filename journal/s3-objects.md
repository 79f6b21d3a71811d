# Objects as files

An S3 endpoint over the same files needs four things that the file system lacked: an upload that
nobody sees, metadata that appears with the data, a conditional replacement, and sorted pages. Unless a
figure is given, the options that lost were only reasoned about.

## An upload in progress

| Option | Problem |
|---|---|
| A temporary name in the target directory, then `rename` | The mount and stage-out see it. A dead node leaves it for ever |
| The same in a hidden directory, with a sweeper | Every PUT pays a two-shard transaction, and every later GET a second round trip, because the inode is not in its entry's shard. The sweeper is a new distributed duty |
| **An unnamed file** (chosen) | Two new requests |

The store already frees an unlinked file once no node has it open, also after that node's death. An
unnamed file simply starts in that state. It is created in the shard of its future name, so one
mutation publishes its size, checks the condition, replaces the old file and cancels the orphan intent.

The price: the shard depends on the parent directory's id, so the parents must exist before the first
byte. The mount sees them empty, also after a failed PUT.

An eviction of the uploading node frees the file, so a paused node's PUT can fail with 503 where a write
through the mount would continue. The promise checker allows exactly that (`needs_lease`).

## ETags and user metadata

A sidecar file is not atomic with its object, and a separate record costs each GET a round trip that no
delegation covers. So the inode has an opaque annotation, and the node's cache counts its bytes.

The hard part is when to drop it. The first idea was "at the first write". But a write to a later chunk
does not reach the inode until `close`, and never if its node dies. The one event that precedes every
write is the writer's registration, so that drops it. Opening a file with `r+` therefore loses its
metadata even if nothing is written: a loss, but never a wrong value.

A file without an annotation gets an ETag from its id, size and `ctime`. The inode's version looked
better, but it also advances when a closed writer's registration ends in the background, so the ETag
would change between a client's HEAD and its `If-Match` GET. Using `ctime` exposed a gap: an evicted
writer's unpublished overwrite did not advance it. Now it does.

## Multipart uploads

Parts are files in a second root directory that no path reaches. Completion copies them.

- Writing each part at `(number - 1) x size` would save the copy, but the part size is not declared,
  parts may differ, and any part may be replaced.
- An inode that lists extents of other files would too, at the price of a second layout in every read,
  write, truncate and delete.
- Unnamed parts would be freed when their node dies. But an acknowledged part is an acknowledged write,
  and workers on many nodes may share one upload. So only a part in progress ends with its node.

A long completion would hit the client's read timeout, so after 5 s it sends status 200 and white space,
as S3 does. With two nodes paused for 12 s, boto3 with a 7 s read timeout and no retries completed a
1 GiB upload.

## Directories

S3 has none: a prefix vanishes with its last key. Removing empty parents at each delete would cost an
`rmdir`, which drains the directory's holders and asks all its shards; it would race with PUTs, and
remove directories that a job made through the mount. Instead a directory without an object below it
counts as absent, and is removed only when it is in the way.

## Sorted pages

| Option | Problem |
|---|---|
| List and sort for each page | Quadratic in the directory's size |
| Cache the sorted listing under the continuation token | Memory grows with the directory; the next page may go to another node; stale for `StartAfter` |
| **Merge a few names from every shard** (chosen) | One request for each shard and page, batched by node |

Shards already store a directory's names in order. Each is asked for a little more than its share of the
page, and the page ends where the first truncated reply does. The first limit, twice the share plus 3,
was too small at about two names a shard, and a page took several rounds. The limit is now four standard
deviations above the mean.

Shard requests for a page of 1,000 keys, with 8 nodes (512 shards); 1,000 of them fetch sizes and ETags:

| Files in the directory | First limit | Now |
|---|---|---|
| 10,000 | 3,413 | 1,515 |
| 100,000 | 3,326 | 1,520 |

Key order is not name order: the directory `a` sorts as `a/`, after `a.txt`. The walker defers a
directory until a greater name arrives, and on resuming looks up the few shorter names that can still
follow. 600 random queries agree with a sorted set.

A recursive listing reads one directory at a time, so many tiny directories cost two round trips each.
ListMultipartUploads reads all of a bucket's uploads for each page, in bounded memory.

## Checks

Five simulated nodes increment one object with `If-Match` under loss, duplication, a pause and a crash,
then delete it and must hold no inode, intent or data: 2,000 seeds passed, and CI runs 24. With the
condition removed from the link request, all 24 failed, as did the promise checker's S3 mix (247
violations) and the boto3 counter test. The main simulator's workload does not create unnamed files.
