# What became of the testers' leads

Independent testers (models) had seen these once, or only reasoned about them.

| Lead | Outcome |
|---|---|
| Processes stay in state D after `SIGKILL` of a whole node | Open, not reproduced: [a reader](bugs/mount-dead-daemon-leaves-reader-blocked.md) |
| A failed writeback makes a file unreadable | [Fixed](bugs/mount-failed-writeback-makes-file-unreadable.md) |
| A killed client's request acts late; an append follows a failed deferred write | Fixed: [the first](bugs/client-reaped-request-applied-late.md), [the second](bugs/client-append-after-failed-write.md) |
| A refused write stores more than its count | [Fixed](bugs/client-write-beyond-count.md) |
| A storm on too few cores loses its leases | [Open](bugs/core-saturated-link-evicts.md) |
| A hung `--disk-dir` delays a failed bring-up; `ulimit -v` aborts a daemon; a failed `up` leaves its store | Fixed: [the first](bugs/operation-hung-disk-delays-failed-bring-up.md), [the second](bugs/operation-address-space-limit-aborts-daemons.md), [the third](bugs/operation-failed-up-leaves-store.md) |
| `ENOENT` for a directory that `rename` keeps replacing | [Fixed](bugs/mount-replaced-directory-is-absent.md) |
| S3 paging skips keys after a name that is not UTF-8 | Read, not run: such a listing is refused without `encoding-type=url` |
| Killed jobs leave report files in `TMPDIR` | Read, not run: the file has no name, or is unlinked at once where `O_TMPFILE` fails |
| `recover` cannot work in a full archive; import failures are not synced | Fixed: [the first](bugs/staging-full-archive-blocks-recovery.md), [the second](bugs/staging-import-failures-are-not-synced.md) |
| The preload library misses direct system calls, and blocks signals | Fixed: [the first](bugs/client-direct-system-calls.md), [the second](bugs/client-signal-blocked-during-wait.md) |
| An archive hangs on one node | [Fixed](bugs/staging-archive-hangs-on-drain-leader.md), also for [a hung `fsync`](bugs/staging-hung-fsync-is-awaited.md) |
| False holes from `SEEK_DATA` | No failure with `lseek`, `cp` or `tar --sparse` after another node's unclosed writes (`tests/cluster/semantics/test_posix_sizes.py`). The mount has no LSEEK, so `fuse_lseek` (`fs/fuse/file.c`) requests the size and counts every byte before it as data. `st_blocks` covers the size |
| Concurrent jobs in one `ARCHIVE_DIR` | No failure in 27 rounds of three jobs |
| A restart during staging | No failure in 9 jobs with 17 restarts |
| A killed `slurmstepd` | No failure in 5 cases |
| `run` exits 35 s after `down` | [Fixed](bugs/operation-run-misses-teardown-that-ends-command.md) |
| All disks hang for 100 s | With 4 frozen disks under load, no `EIO`, eviction or wrong byte in 2 runs. Reads took up to 10 s, and writes gave `ENOSPC` once RAM was full, as documented. The recovery had [a bug, now fixed](bugs/core-recovered-disks-are-retired-in-turn.md) |
| A paused node's preloaded write reaches the local disk at the teardown | All 160 creates and writes that waited in 40 teardowns gave `ENOTCONN` or `ECONNABORTED`. The library no longer serves writes, so it cannot repeat one after the unmount |
| An ETag is final too early after a write across the first chunk boundary | [Fixed](bugs/s3-etag-is-final-during-write.md) |
| Erased chunks stay in the archive when a job stages one directory in and out | Not in 12 jobs (`PUNCH_HOLE` and `ZERO_RANGE`; both staging modes; `--stage-out`, the command and `--checkpoint`). A stage-out skips only a version that it has copied itself, and an erasure changes the version first |
| A report carries lines of an unrelated job | [Fixed](bugs/staging-report-carries-unrelated-job.md) for the one way that was found |
| An unreadable `x` beside `X` gives exit code 123 | [Fixed](bugs/staging-unreadable-result-counts-as-conflict.md) |
| The report of a job with only a checkpoint fails `verify` | Reproduced, and as documented: checkpoint files are not in the report, and an empty report fails. `mayfly recover` checks a checkpoint |
| `umask 277` fails the bring-up | Only without root, where no program can write into a directory that it creates. It left a directory, which is [fixed](bugs/operation-umask-leaves-state-directory.md) |
| Checkpoints on real NFS | No failure in 8 random jobs. One of 4 server faults showed [a bug, now fixed](bugs/staging-withdrawn-export-discards-results.md) |
| A lock's fence outlasted its owner's `close` during a second fault | [Fixed](bugs/core-fence-outlasts-close.md) |
| A copy within the archive ignores `--archive-bandwidth` | [Fixed](bugs/staging-duplicate-ignores-bandwidth.md) |
| A `fence-*` directory remains on NFS after an eviction | [Fixed](bugs/staging-resumed-writer-leaves-fence.md) for the one way that was found |
| `down` leaves a daemon that was replaced on another host, whose `status` says `ready` | [Fixed](bugs/operation-replaced-daemon-outlives-store.md). `status` describes the store, not the local daemon |
| A stage-out finds a damaged file after faults in a store that is 90% full | Reproduced, and [as documented](../docs/semantics.md#damaged-files): a crash of one of 4 nodes takes the free space, so `msync` of new pages gives `ENOSPC`, which damages the file. With `write` instead of a mapping, none was damaged after a crash or a pause (one run each). The tester's own case was not traced. In a later run, `write` of the same new pages got `ENOSPC` too, 3 s later nothing was free, and `msync` of stored pages succeeded. So waiting would not help |
| Repeating an interrupted `recover --commit previous` selects the rejected commit | [Fixed](bugs/checkpoint-repeated-selection-is-undone.md) |
| If every commit was unclean, `last-clean` selects an empty directory | As intended: that was the last clean state (`PartThatIsClosedAfterTheMarkerDoesNotChangeItsCommit`) |

## Not yet settled

Independent testers (models) saw these once, or read them in the source. None has a reproducer.

- A restart that was killed while it removed a recovered journal made the next attempt fail, on an overloaded machine.
  196 repetitions passed. A review found such a window only for
  [a moved checkpoint](bugs/checkpoint-moved-checkpoint-keeps-stale-link.md).
- Stores into mappings were lost in the cached mode, also on Linux 6.12; no details survive. Six processes on three nodes then mixed stores
  into disjoint rows with writes, reads, syncs, reopens, remappings, extensions and changes of attributes. 16 runs on Linux 7.3 and 12 on 6.12 lost nothing.
- With a load average near 190, `guest_nfs_drain.py` once never committed its first checkpoint: a node's `open` of a new file in the archive kept
  giving `ENOENT`. A cached negative entry behind [a coarse change attribute](nfs-caches.md) would fit. In the same run the guest that patches its
  kernel did not end within 500 s. Both passed on a quieter machine.
- After a rolling restart of three of four nodes, on a loaded machine, the store was full at 62% of its capacity 20 s later. Four repetitions reached 80%.
- Under the preload library, on Linux 5.10 an `mmap` under a write lease gives `ENODEV`.
- `SEEK_END` once gave a size beyond the end after racing opens with `O_TRUNC`.
- A node that dies before its next poll may forget recreated results.
- When all disks fill early, nodes keep handing primaries to each other. Above 80% full, load causes 25 view changes a second.
- 750 daemons of 64 MiB stall for 11 s on the shared checkpoint. Every open file is polled each 250 ms.
- A remote append stalls for 5 s while a last page sits in a pipe.
- `copy_file_range` from the read mount may give `EXDEV` on Linux 4.18.
- A stage-out copies symlinks into discarded directories without naming them.
- For an ordinary user, `x/../f` works although `x` has mode 0.
- A stage-out once blamed a healthy archive for aborted daemons.
- A slow migration may give `ENOSPC`, a slow `scontrol` may skip the site's `SrunProlog`, and UCX's relocation mode may bypass the library's `mmap`.
- Without the preload library, a shell's `cd` down 300 levels takes over 100 s.
