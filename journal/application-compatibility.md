# Application compatibility

The design relaxes POSIX to close-to-open consistency. Whether that is enough can only be learned
from the real programs, so the tests run them unmodified on four mounts. All times here were taken
on a shared 32-core machine with a load average of 50 to 140, and are no benchmarks.

On the first run, tifffile, numpy, zarr, serial h5py, multiprocessing, `cp`, `mv` and `tar` passed.
Through FUSE, three failures were the system's, and three were wrong tests.

## Parallel HDF5 needs more than close-to-open

Writing a compressed dataset hung under OMPIO and ROMIO, and took 5 s in a local directory. `strace`
showed rank 0 writing fill-value chunks, then a barrier, then `pread` returning 0 on the other ranks.
HDF5 neither synchronizes nor locks in between. The bytes were in the store, but the size was not
yet published. The ranks with a short read left the collective call, and the rest waited for ever.

The wrong guess was that MPI programs always reach other nodes' writes through a sync or a lock.

| Option | Result |
|---|---|
| Document it | Rejected: default settings would hang |
| Publish the size at every extending write | Only reasoned about. One replicated update of one record for each write to a shared checkpoint |
| `collect_attributes` at each read | Only reasoned about. It drains all writers |
| Bypass the page cache for `O_RDWR` | Only reasoned about. It breaks `mmap` before Linux 6.6, and has the data loss of `fuse-caching.md` |
| **Measure the chunks at a read through `O_RDWR`, and drop cached pages** | Built. Both tests pass, OMPIO's in 8 s |

Writes and read-only descriptors pay nothing, nor does a file that one node writes, since that node
has a delegation. Requests that wait together share a measurement. FUSE's `GETATTR` does not tell
the offset of the read that follows, so every such read measures, not only one at the end. The cost
at 256 nodes is unmeasured.

The first version passed these tests, but failed 16 of 3,000 simulator seeds once the checker
demanded the rule. It trusted a cached size from before a truncate, and assumed that the reader's
node is a registered writer, which an eviction ends.

## What the differential test found

It runs 4,000 random operations for each seed through four clients, and through four processes in a
local directory. Three of the first four seeds failed.

**A stale `lseek(SEEK_END)`.** A node grew a file to 7,995 bytes, another truncated it to 4,097, and
the first still got 7,995. The kernel ignores a `GETATTR` reply that overlaps an invalidation, so the
server skips the invalidation when a file shrinks. But it compared with the size of its last reply,
which ignored local writes. It now records every size that the kernel may have learned.

**`ESTALE` from `rename`.** A directory has one dentry. When a lookup finds it under a new parent,
`__d_unalias` moves the dentry, for which it tries to lock the mount's rename mutex. A `rename`
between directories already holds that mutex, and fails before the server sees it. Not fixed, but
documented; the test makes the lookup and retries, only for this errno and only for directories.
Two fixes were only reasoned about. A node id that depends on the parent breaks `getcwd` after a
local rename. Invalidating the dentry at a recall does not remove it while a file below is open.
The later fix, and the end of the retry, are in `mount-wrong-answers.md`.

**Errno precedence in the preload library.** With the library, alone or beside plain processes, every
application passed at once, but three of four seeds failed. Renaming a file onto its own parent gave
`EISDIR` for `ENOTEMPTY`, and `RENAME_NOREPLACE` of a directory onto its descendant `EINVAL` for
`EEXIST`. Twelve more seeds added a missing source with an overlong target: `ENAMETOOLONG` for
`ENOENT`. The library now leaves these three errors to the kernel.

## Limits

Creating and listing a million entries with four processes took 432 s through FUSE and 177 s with the
preload library, one run each. The test keeps only the second.

## Wrong tests

- rsync leaves the mtime of a new directory alone if it is right to the second. The source tree now
  has old timestamps.
- Without `fallocate`, fio's file ends at its last block. `--verify_only` then finds it shorter than
  `--size`, and recreates it empty. The size is now a multiple of the block size.
- Seed 14 got `EAGAIN` from a `flock` that succeeded locally. Linux drops the old lock when a
  conversion fails, and the store keeps it. flock(2) promises neither, so the test now unlocks.

## pjdfstest

Of 8,792 checks, 5,769 failed: too many to read, and a bug could hide among the consequences of an
unsupported call. So the suite also ran on ext4, where it passes, with a preloaded library that
refuses what the store refuses. Each failure got the class of the first rule that reproduced it.

| Rules on ext4, cumulative | Failures of the store explained |
|---|---:|
| Other users get `EACCES`; `chown` to them gets `EPERM` | 4,230 |
| `mkfifo`, `mknod` and `bind` get `EPERM` | 1,454 |
| `link` gets `EPERM` | 48 |

Where a check prints its actual result, that was equal too, inode numbers apart. The other 37 are
about directory timestamps (22), `atime` (10), directory link counts (4) and the `ctime` after a
`link` (1). The suite tests permission bits by switching users, so this run says nothing about them.

After the changes of `mount-wrong-answers.md`, a second run had the same totals: 3,002 passed, 21
expected failures and 5,769 others. I did not classify them again.

## Reports against other file systems

`tests/cluster/test_reported_faults*.py` name their reports. The other kinds are covered here:

| Reports | Tests |
|---|---|
| Bring-up: UnifyFS 499, 525, 568, 812; CHFS, a request during initialization | `test_bring_up.py`, `tests/unit/runtime/rendezvous_test.cc` (1,000 ranks, but not 1,000 daemons) |
| Teardown: UnifyFS 157; BeeGFS 72, 93 | `test_lifecycle_teardown.py`, `test_lifecycle_access.py` |
| Stage-out under each launcher: UnifyFS 630 | `test_main_job.py`, `test_lifecycle_run.py` |
| `flock` in h5py 1101 | `test_application_hdf5.py` |
| Data sieving, shared pointers, preallocation: UnifyFS 543, 547, 549 | `test_application_mpi.py` |
| Python's children and threads: Hermes 490, syscall_intercept 115 | `test_application_processes.py` |
| `memmap` in numpy 9894 | `test_application_arrays.py` |
| `cp -p` in UnifyFS 729 | `test_application_tools.py` |
| Repair: GlusterFS 473, 934; 3FS 335 | `tests/unit/replication/reprotection_rules_test.cc`, `test_faults_memory.py`, `test_lifecycle_nodes.py` |

## The example

A failed stage is simply run again on the survivors: outputs appear by `rename`, and existing ones
are skipped. A work queue with leases would restart sooner, but would be most of the example's code.

Debian 12's scikit-image cannot be installed beside Boost 1.81: SciPy depends on Pythran, and that
on Boost 1.74's headers. `scripts/unpack-scikit-image.sh` unpacks the packages instead. Building with
Boost 1.74 would end the conflict, but needs a replacement for Boost.PFR; that was not tried.

In the Slurm test all nodes share a host, so all workers use rank 0's mount. The local script is
the one whose workers lose their mount.
