# The concurrent differential test, the caveats, and a review of changed tests

This check was made independently of the changes that it examines. Its verdicts are model-labelled.
All runs were on Linux 7.3, on 32 cores with a load of 60 to 110.

## The test

The first differential test makes one call at a time, and syncs before it changes the node. So it cannot
see an unflushed write, or a call that overlaps another.

In `test_differential_concurrent.py`, three writers on two nodes run 300 steps in the store and in a local
directory: writes, concurrent appends, concurrent slabs with `fallocate`, holes, truncates, stores into a
mapping, syncs, links and renames. Six observers on four nodes run freely: `read`, `stat`, `fstat`,
`SEEK_END`, opens by any name, mappings, `sendfile`, listings and the directory's mtime. Each result must
agree with a local state between the call's start and its end. Any errno is a violation.

The calls of one step commute, which replaces a search over interleavings. The price is that concurrent
appends write the same byte value, so their atomicity is left to other tests. Most observers use only two
or four kinds of call, because a `stat` refreshes what a `read` might not.

| Build | Runs | Failed |
|---|---:|---|
| cd7a033 | 6 | 6: it refuses `fallocate` and `link` |
| cd7a033, without those two calls | 6 | 6, with 887 to 3,544 violations each: directory times, sizes, short reads, mapped contents |
| c8d2748, before the fixes below | 60 | 18: finding 1 once, and finding 2 in 17 runs |
| d58b70c, after them | 120 | 1: finding 4. The 1.27 million observations of the other runs had no violation |

The last row allows what remains of finding 2 on nodes with writable descriptors. The row before did not.

## Findings

**1. An append overwrote acknowledged bytes.** Node A writes 5 MiB without a flush, and node B appends:
its bytes went to offset 4 MiB, where the published size ended. The simulator's checker had allowed it.
Polling readers hide it, since they publish the size.

| Option | Verdict |
|---|---|
| Poll the writers at every append | Not built: a log that 256 nodes append to would cost 256 calls for each line |
| A flag in the inode, set by the first write beyond chunk 0 | Not built: the same, for the rest of the file's life |
| A flag for each registered writer | Built. A node whose chunk limit was already high enough sends one more `AddWriter` |

The checker now requires it of every append, and finds the planted bug. 300 seeds pass.

**2. A `read` that overlapped a truncate returned zeros**, up to 880 KB. My explanation: the kernel pads a
short READ, ignores it as a size if the inode has changed meanwhile, and copies up to its old size.

The READ now waits until the kernel's size is lower. It holds its pages locked, so neither an invalidation
nor another short READ can do that, but a private GETATTR can. That drops pinned pages too, so it is not
done for a file that is open with `O_RDWR`. `page-padding.md` removes that exception. Failing the READ
was only reasoned about: `sendfile` after a finished truncate would get `EIO`.

**3. A follower read zeros in the old last page** while the file grew, in 4 of 46 runs of the mixed and
FUSE layouts. Two causes, both from reasoning:

- A local append raised the kernel's size over another node's bytes, and refreshed only its own range.
- A `read` takes its pages first and the size second, so an invalidation does not stop it. An extension now
  waits up to 20 ms until `POSIX_FADV_DONTNEED` can drop the page. A mapped last page always costs the 20 ms.

Wrong guess: that a preloaded reader never uses the page cache. It does while the file may be mapped on its
node. Before I saw that, I blamed outdated attributes for undoing the lowering, and guarded against it.
That guard is reasoned only.

It recurred once in 36 later runs (`mixed-1`), and is fixed in `page-padding.md`: a `read` returned 68 zeros after the old end,
on a node that had the file mapped and open with `O_RDWR`. The suspected cause is that such a page is patched in
place, and that `FUSE_NOTIFY_STORE` raises the size before it copies the bytes. Invalidating that page instead would
lose what is being written into it while it is pinned; it was not tried.

**4. `link` fails with `ENOENT`.** Node A has a file open with `O_RDWR` through FUSE. Node B links
it, and A unlinks that name. The kernel ignores all attributes of such a file, so it counts down from 1 to 0,
and then refuses `link` itself until the file is closed. `stat` is right. `kernel-size.md` has the fix.

## The caveats

| Caveat | Experiment | Verdict |
|---|---|---|
| An append always goes to the end | False | Finding 1 |
| `d_ino` of `..` is the root's | From the source | Fixed, except for a directory that the daemon's table has forgotten |
| `stat` on a node with only writable handles lacks unflushed writes | True, also of `SEEK_END` with `O_WRONLY` | Stays: close-to-open, as on NFS |
| `flock` on a directory | Two nodes both get it through FUSE; the preload library refuses the second | Stays: `nfs_dir_operations` has no `flock` either |
| `getcwd` after another node's rename | The old path or `ENOENT`; relative paths work | Stays: the kernel answers without a request |
| `fallocate` reserves no space | Two allocations of 75% of the free space both succeed | Stays: the later error is `ENOSPC` |
| `SEEK_HOLE` | The current size, also after remote growth; `cp --sparse` and `tar -S` are right | Stays: POSIX allows it |
| The C API needs a sync before a remote read; only symbolic links exist | Outdated | Corrected |

Apart from that one table of operations, what is said of NFS is from memory. Lustre was not checked. The
other caveats were read and not tried. Three of them are silent and have no exact counterpart on NFS: a
directory's link count of 1, `st_blocks` with holes, and a deadlock of `fcntl` locks that waits for ever.

`caveats.md` has the later comparison with the sources of both, and the fixes that it led to.

## Changed tests

These are the changes from cd7a033 to d58b70c outside staging and the job's lifecycle.

| Test | Change | Verdict |
|---|---|---|
| `caching_test` | Waits 1 s before it counts | Justified: the directory's times are published. The counts are the same |
| `coalescing_test` | `rmdir` may take one more request | Justified: the registration in the parent |
| `shared_file_rules_test`, `size_rules_test` | Observe without polling | As strict: a poll would hide the planted bugs |
| `file_checks_test`, `attribute_check` | Readers must see unflushed writes | Stricter. The old exemption of appends hid finding 1, and is removed |
| `write_behind_test`, `UnknownBaseFails...` | A damaged file gives `EIO` | Justified by the documented behaviour |
| `page_cache_test` | Seven tests moved or rewritten, one removed | As strict. The removed one asserted the skipped polling that was a bug |
| `RecordsAreEvicted...` | A writeback right after the invalidation succeeds | Stricter; the later `EIO` is still checked |
| `read_repair_test` | Flushes after the write | As strict: the planted bug is still found |
| `block_cache_test` | Reads before the close too | Stricter |
| `test_application_tools` | Links, a FIFO, `rsync -H` | Stricter, except that `rsync` no longer replaced the large file. Restored |
| `TestNightlyJob` | A power loss replaces the kill; two more faults | Stricter |
| `test_posix_namespace` | `link`, `mkfifo` and `fallocate` are no longer refused | Justified |
| `test_preload`, `test_installation` | Three more libraries of glibc | Justified by glibc 2.28; still exact sets |
| `read_tree` | Lists all directories before `lstat` | Justified: times may lag by 1 s until a directory is opened |
| `pause_node` | Accepts threads in state D | Justified for threads that wait for their own mount; slightly weaker for others |
| `final_checks`, `namespace_check` | A file may have several names | Justified; link counts are checked instead |
| `sync_check` | Only a sync of the same handle excludes a lost writer | Weaker, and follows the new rule for files of killed processes |
| `error_check` | `EIO` needs a damaged block in the read's range | Stricter |
| `eviction_test` | Exactly 6 evictions, with backfills | Stricter |
| `fault_injector`, `seed_run` | More kinds of disk fault; a retired node has no space | Justified. The former mixed fault is now 1 of 7 draws |
| The others | Renames, moved helpers, added cases | As strict |
