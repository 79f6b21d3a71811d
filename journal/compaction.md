# The space of deleted small files

## Problem

After three of each four files of 2,000 bytes were deleted from a full store, less than half of their space
could be written again. A packed disk page was free only when all its slots were, and a heap page only when
all its allocations were. The store subtracts such holes from its capacity once large blocks need the RAM,
so a refilled store also lost the reserve for re-protection, which then never ended.

## Options

Only the last row of each tier was built; the others were reasoned about.

| Tier | Option | Assessment |
|---|---|---|
| Disk | Reuse the holes for new small slots | Needs a read before each write, and gives large blocks nothing |
| Disk | One pass over the index that rewrites every sparse page | A page's slots belong to many shards, so almost no page is free before the pass ends, and a full store has no room for that |
| Disk | **Passes over windows of pages, each sized by the free space** | The free space grows with each pass, so there are few |
| Heap | Slabs of our own, with back pointers | Exact, but replaces the allocation of records, segments, tree nodes and buffers |
| Heap | Allocate each object again, and free the old one at once | glibc's thread cache returns the previous object's chunk, so nothing moves |
| Heap | **Allocate 512 objects again, and then free the old ones** | Best fit puts them in the smallest holes, and the large holes merge. It depends on the allocator's policy |

A page's reference count now counts bytes instead of slots, so its use is known without more memory.

## Results

One run each, with 3 daemons of 192 MiB on a busy machine.

| Case | Result |
|---|---|
| 208 MiB of 2,000-byte files deleted, with 200 MiB disks; 10 s later, files of 1 MiB until `ENOSPC` | 236 MiB written. The deleted files' metadata returns too |
| 66 MiB of 600-byte files deleted, without disks; refill at once; one daemon killed | 97 MiB written, and re-protection ends |

The cost of a run for concurrent requests was not measured.

## Limits

- A slot that an overwrite has split, or cut, is not moved.
- Writers do not wait for a run, so a write just after the deletes can still get `ENOSPC`.
