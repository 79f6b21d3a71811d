# Journal

`bugs/` has one file for each bug: its finder, symptom, cause, fix, test, cost and failed attempts. The other files
record design decisions and checks as they were at their time; [the manual](../docs) describes the present.

## Open bugs

### Checkpoint

- [A commit lacks the closed version of a result once a duplicate of its appending descriptor is closed](bugs/checkpoint-appended-result-loses-closed-version.md)
- [With two stage-outs into one archive directory, a restart can restore a result twice](bugs/checkpoint-command-result-in-shared-archive-is-misplaced.md)
- [A copy of a project with new mtimes restores removed results](bugs/checkpoint-copy-restores-removed-result.md)
- [A dead writer's temporary file fails the resumed job](bugs/checkpoint-dead-writers-file-fails-resumed-job.md)
- [A declared generation is skipped if it is overwritten before its copy, and has no clone](bugs/checkpoint-generation-is-skipped.md)
- [A header update of a result that was never synced counts as its rewrite](bugs/checkpoint-header-update-counts-as-rewrite.md)
- [A closed result whose descriptor an idle child has inherited is not published by a restart](bugs/checkpoint-inherited-result-is-withheld.md)
- [A project that moves after an earlier release's attempt resumes without its results](bugs/checkpoint-moved-old-project-loses-results.md)
- [In a resumed job, `mv` replaces an earlier directory that shares a name with its source](bugs/checkpoint-mv-replaces-similar-directory.md)
- [On an overloaded NFS client, a first checkpoint was once never committed](bugs/checkpoint-nfs-never-commits.md)
- [An earlier release's only result with the name of its directory is restored in its place](bugs/checkpoint-old-directory-is-restored-as-file.md)
- [A program that prunes after its marker needs archive space for three generations](bugs/checkpoint-pruning-needs-three-generations.md)
- [A closed result that a dead node had reopened before its first precopy is not published by a restart](bugs/checkpoint-reopened-result-is-withheld.md)
- [A result that is overwritten just after a declaration is withheld](bugs/checkpoint-result-opened-after-cut-is-withheld.md)
- [A resumed job's report can omit earlier results](bugs/checkpoint-resumed-report-omits-results.md)
- [A resumed job succeeds without a result that was never closed or synced before a kill](bugs/checkpoint-unsynced-result-is-not-reported.md)

### Client

- [An announced create or unlink can lose its inotify event](bugs/client-announced-call-loses-event.md)
- [A sanitized program with its own default options does not start if the job replaces `ASAN_OPTIONS`](bugs/client-asan-link-order.md)
- [Before Linux 6.6, a shared mapping that the preload library cannot serve gives `ENODEV`](bugs/client-bypassed-mmap-gives-enodev.md)
- [Under the preload library, a FIFO in the store sends no `SIGIO`](bugs/client-fifo-sends-no-sigio.md)
- [A killed process that fed a pipe, or ran outside the daemon's PID namespace, leaves a file that counts as closed](bugs/client-invisible-writer-deaths.md)
- [A killed preloaded mapper goes unnoticed if its pages were written back and its node has another mapper](bugs/client-killed-mapper-beside-writer-is-missed.md)
- [Before Linux 6.15, the death of a writer with only a mapping is misjudged](bugs/client-killed-mapper-on-old-kernels.md)
- [A killed preloaded process does not end while its daemon is paused](bugs/client-killed-process-waits-for-daemon.md)
- [Up to 256 MiB of lent pages count as each large reader's memory](bugs/client-lent-pages-count-as-worker-memory.md)
- [Under the preload library, a lock or `mmap` fails without a free descriptor number](bugs/client-lock-needs-free-descriptor.md)
- [A descriptor of the read mount shows its mount to calls that bypass the library](bugs/client-read-mount-descriptor-is-visible.md)
- [A lock that bypasses the library outlasts the close of a descriptor of the read mount](bugs/client-read-mount-lock-ends-late.md)
- [A subprocess that is killed and reaped at once can make its parent's complete mapped file partial](bugs/client-reaped-subprocess-of-mapper.md)
- [A watcher without the preload library misses the writes, opens and closes of preloaded processes](bugs/client-shared-memory-write-raises-no-event.md)
- [During an outage, the timeouts of a preloaded process's threads add up](bugs/client-threads-add-up-move-timeouts.md)
- [A complete file is partial if its node dies within a round trip of its close](bugs/client-unmapped-file-is-partial.md)
- [A preloaded `write` gives `EIO` if another thread's direct system call moves its file offset](bugs/client-write-fails-beside-direct-seek.md)

### Core

- [A chassis that spans two default failure domains can get both copies of a shard](bugs/core-chassis-straddles-default-blocks.md)
- [Packet loss on all links can get healthy nodes evicted](bugs/core-common-loss-evicts.md)
- [A single lossy link causes no eviction in a congested network](bugs/core-lossy-link-needs-third-node.md)
- [A store that is over 7/8 full keeps one copy of some shards after the loss of a default failure domain](bugs/core-domain-loss-exceeds-capacity.md)
- [A former sole survivor that is evicted at once loses a file that another node unlinks](bugs/core-evicted-survivor-loses-unlinked-file.md)
- [A node with an MTU mismatch is evicted after about 21 s instead of 10 if it is sending a backlog](bugs/core-faulty-node-with-backlog-is-evicted-late.md)
- [A disk that fills during re-protection stalls all writers of a half-empty store](bugs/core-full-disk-stalls-writers-during-reprotection.md)
- [In a full store under repeated faults, resident memory exceeds `--memory`](bugs/core-full-store-exceeds-memory-limit.md)
- [Beside a silent peer, the last node refuses a shared lock of a whole SQLite database](bugs/core-last-node-refuses-lock-of-whole-database.md)
- [Above 512 nodes, a silent death stalls the other nodes for more than 5 s](bugs/core-lease-stalls-large-stores.md)
- [Calls to a shard whose holders are both silent each wait for a whole timeout](bugs/core-lost-shard-blocks-calls.md)
- [A node with 20% packet loss is sometimes evicted after up to 19 s instead of 10](bugs/core-lossy-node-is-evicted-late.md)
- [The main job has never passed on 1,000 nodes](bugs/core-main-job-fails-on-1000-machines.md)
- [The store stops for good when a majority of its voters dies](bugs/core-majority-of-voters-lost.md)
- [A shard with over 4,096 corrupt blocks keeps one copy while its other holder is silent](bugs/core-many-corrupt-blocks-delay-reprotection.md)
- [Stalled writes and peers take memory outside `--memory`](bugs/core-memory-outside-the-limit.md)
- [In a full store, a crash during the eviction of the other holder leaves the shard unavailable](bugs/core-merge-without-space.md)
- [Under Yama, `F_OFD_SETLKW` can still fail with `EDEADLK`](bugs/core-ofd-lock-false-deadlock-under-yama.md)
- [Unlinked files of a silently dead node keep their space](bugs/core-orphans-of-a-silent-node.md)
- [Clients and daemons need more resources and time than the manual once promised](bugs/core-promised-limits-have-grown.md)
- [A read of a hole can time out behind consecutive slow writes](bugs/core-read-waits-for-consecutive-writes.md)
- [A store of two members stays read-only after a partition during which another host tried to take the cut-off rank](bugs/core-refused-replacement-keeps-store-read-only.md)
- [After a third node rejoins a full store, new writes can exceed what two nodes hold](bugs/core-rejoin-admits-unprotectable-data.md)
- [After two crashes, a renamed file can have its old name again](bugs/core-rename-reverted-after-two-crashes.md)
- [A healthy node whose link or processors are saturated can be evicted](bugs/core-saturated-link-evicts.md)
- [After one of three domains has died silently, the loss of either other one stops the store](bugs/core-second-domain-loss-stops-store.md)
- [The last two members can disagree about a change that was in flight when they were separated](bugs/core-separated-members-disagree.md)
- [A call that needs the dirty pages of a node with a very slow link waits up to 15 s](bugs/core-slow-link-blocks-recalls.md)
- [Buffered writes that wait for an unavailable shard block others of their kind](bugs/core-stalled-writes-fill-front-ends.md)
- [`O_TRUNC` of a huge file gives `EIO` in a loaded store](bugs/core-truncate-visits-every-shard.md)
- [Stalls and errors that were seen once](bugs/core-untraced-stalls.md)

### Mount

- [Appends of several nodes to a file that others read or map can stall for 1 to 5 s](bugs/mount-appends-stall-beside-readers.md)
- [In the direct mode, an AIO or `io_uring` read ends at the size that its node last saw](bugs/mount-asynchronous-read-ends-at-old-size.md)
- [Before Linux 6.6 and without the preload library, a `read` that overlaps a change of the size can return zeros](bugs/mount-cached-read-returns-padding.md)
- [`read` and `write` can fail with `EINTR` without a signal](bugs/mount-calls-give-eintr-without-signal.md)
- [Files that a silent node has read or prefetched in its last minute keep their space after an unlink](bugs/mount-closed-files-of-silent-node-keep-space.md)
- [A daemon that dies during an invalidation can leave a reader in state D](bugs/mount-dead-daemon-leaves-reader-blocked.md)
- [Without the preload library, `flock` on a directory does not exclude other nodes](bugs/mount-directory-flock-is-local.md)
- [Nodes that extend an `O_RDWR` file in turn send a quadratic number of requests](bugs/mount-extending-closes-are-quadratic.md)
- [`fallocate` succeeds without reserving space](bugs/mount-fallocate-reserves-nothing.md)
- [On Linux 6.1, `getcwd` gives `ENOENT` after an outage](bugs/mount-getcwd-fails-after-outage.md)
- [A hidden `mkdir`, `mknod`, `symlink` or `link` gives `ESTALE` for a name to which another node has just moved a file](bugs/mount-hidden-call-on-moved-file.md)
- [`link` from outside the daemon's PID namespace gives `ESTALE` while its source is being replaced](bugs/mount-hidden-link-gives-estale.md)
- [Lookups from outside the daemon's PID namespace can keep a removed file's space for 10 s](bugs/mount-hidden-lookup-keeps-space.md)
- [On a cut-off node, a hidden `msync` or `close` of a dirty mapping gives `EIO` 35 s late](bugs/mount-hidden-msync-fails-late.md)
- [After a hidden `read`, a writable mapping can still lack another node's unsynced writes](bugs/mount-hidden-read-misses-unsynced-writes.md)
- [A hidden `RWF_APPEND` can write into a hole, and a hidden `RWF_NOAPPEND` at the old end appends](bugs/mount-hidden-rwf-append-misplaced.md)
- [Two calls can get an errno from the kernel that the manual once excluded](bugs/mount-kernel-gives-other-errors.md)
- [Interleaved rows fail with `EIO` if they overwrite more than a quarter of the RAM tier](bugs/mount-large-interleaved-overwrite-fails.md)
- [A lock with `SEEK_END` uses the size that its node last saw](bugs/mount-lock-from-end-uses-old-size.md)
- [A fault can cut an appending `writev` of over 256 buffers short](bugs/mount-long-writev-is-cut.md)
- [After another node moves a directory, `..` and `getcwd` can be wrong](bugs/mount-moved-directory-keeps-parent.md)
- [Before Linux 6.16 and without the preload library, another node can miss stores that follow the `close`](bugs/mount-munmap-does-not-wait.md)
- [`fstat` of an `O_PATH` descriptor, or of an old FIFO, gives `ESTALE` after the unlink](bugs/mount-path-descriptor-is-stale.md)
- [Mappings miss another node's sync while their daemon is paused](bugs/mount-paused-node-maps-stale-bytes.md)
- [Bytes that `O_DIRECT` or `process_vm_writev` puts into a mapping vanish if its page is dropped meanwhile](bugs/mount-pinned-pages-dropped.md)
- [Without the preload library, a `read` that fails after its first bytes returns their count](bugs/mount-plain-read-hides-error.md)
- [A range lock can give `ENOLCK` or `EINVAL` on a node that only writes a file which other nodes extend](bugs/mount-range-lock-gives-enolck.md)
- [A mapping of the read mount misses its own node's unsynced writes](bugs/mount-read-mount-mapping-misses-local-writes.md)
- [`readdir` after `seekdir` gives `EINVAL` if earlier entries have changed](bugs/mount-seekdir-fails-after-change.md)
- [After a concurrent create, `/proc` shows a descriptor of an existing file as deleted](bugs/mount-shared-create-shows-deleted.md)
- [In the cached mode, an update of the kernel's size discarded a concurrent extension](bugs/mount-size-update-undoes-extension.md)
- [A store of the value that an outdated mapped page holds is lost before the other node's sync](bugs/mount-store-equals-outdated-byte-before-sync.md)
- [An open with `O_TRUNC` hides a concurrent sync from mappings until its descriptor is used](bugs/mount-truncating-open-hides-concurrent-sync.md)
- [`msync` drops stores into a range that another node has added with a `write` and not synced](bugs/mount-unsynced-extension-drops-mapped-stores.md)
- [Under `--write-behind`, contending h5py writers once found their file truncated](bugs/mount-write-behind-truncates-hdf5.md)
- [After a crash in a nearly full store, `msync` fails and damages its file](bugs/mount-writeback-fails-after-crash.md)

### Operation

- [After `SIGTERM` to all, the last daemon can wait for a minute](bugs/operation-daemon-outlasts-sigterm.md)
- [Under strict overcommit, a daemon can stall on a host that is at its limit](bugs/operation-daemon-waits-at-commit-limit.md)
- [On ext4 with `discard` and no journal, the exit of a full node takes minutes](bugs/operation-discard-delays-teardown.md)
- [The kernel can kill the daemons if workers without the preload library exhaust the memory within 0.1 s of their start](bugs/operation-early-worker-exhausts-memory.md)
- [A bring-up in an emulated guest hung once, and so did `down` and `doctor`](bugs/operation-guest-bring-up-hangs.md)
- [A Slurm job stays active if its batch host dies once the teardown has begun](bugs/operation-job-outlives-batch-host-after-teardown.md)
- [A step with more `--ntasks` than intact nodes runs on a crashed daemon's node](bugs/operation-large-step-uses-dead-mount.md)
- [With `--launcher mpi`, a node that dies while Open MPI starts fails the bring-up despite `--min-nodes`](bugs/operation-node-death-during-mpi-launch.md)
- [An `srun` of COMMAND on a batch host that resumes can cancel the workers of the requeued job](bugs/operation-old-srun-cancels-requeued-step.md)
- [Open MPI's session directory can remain in `/tmp`](bugs/operation-open-mpi-session-remains.md)
- [Every step waits for a probe of a silently dead node that has no daemon](bugs/operation-step-probes-unused-node.md)
- [A teardown can leave files, a dead mount or a process](bugs/operation-teardown-leaves-files.md)
- [A worker without the preload library that Mayfly's `srun` does not start writes to the local disk of an unguarded host](bugs/operation-unwrapped-worker-writes-local-disk.md)

### S3

- [A stalled PUT that fails because its directory has moved can leave its file there](bugs/s3-failed-put-leaves-file-in-moved-directory.md)

### Staging

- [A call that hangs in the archive can change a directory's mtime or mode after the stage-out](bugs/staging-call-in-flight-changes-directory.md)
- [The empty result of a worker that dies from `SIGPIPE` counts as closed](bugs/staging-empty-inherited-result-is-ok.md)
- [A hung node keeps the permits of `--archive-concurrency`](bugs/staging-hung-node-keeps-permits.md)
- [A stage-out in place keeps the files that the job has deleted](bugs/staging-in-place-keeps-deleted-files.md)
- [A log or lock file is partial if a signal ends one of its holders](bugs/staging-pool-log-is-partial.md)
- [`recover` brings back files that the job had just deleted or renamed](bugs/staging-recovery-restores-deleted-files.md)
- [The merge of a large report cannot be cancelled](bugs/staging-report-merge-cannot-be-cancelled.md)
- [A stage-out in place replaces a log that a driver program or another host writes](bugs/staging-stage-out-replaces-relayed-log.md)
- [A stage-out failed for an old copy of its log](bugs/staging-stage-out-fails-for-unchanged-log.md)
- [A growing log of `tee` in an input directory fails the stage-in](bugs/staging-growing-log-fails-stage-in.md)
- [A write through an input symlink that leaves the staged tree changes the archive's file](bugs/staging-symlink-changes-archive.md)

## Fixed bugs

### Checkpoint

- [After a leader change, a result's older file type gets its name](bugs/checkpoint-adopted-cut-publishes-older-file-type.md)
- [After the leader's death, a restart brought back all removed input](bugs/checkpoint-adopted-cut-restores-removed-input.md)
- [Two alternating markers beside an open log were never committed](bugs/checkpoint-alternating-markers-never-commit.md)
- [The daemon took the library's `O_EXCL` for the program's](bugs/checkpoint-announced-create-looks-exclusive.md)
- [A resumed job's report omits an attempt that had no `--report`, or whose report was deleted](bugs/checkpoint-attempt-without-report.md)
- [A marker is committed with old parts whose new contents are still buffered or mapped](bugs/checkpoint-buffered-parts-keep-old-generation.md)
- [A busy log blocked every commit under a declared marker](bugs/checkpoint-busy-log-blocks-marker.md)
- [In an archive that ignores case, a rename that changes only case makes the next commit delete the file](bugs/checkpoint-case-rename-deletes-file.md)
- [Any new path in the input brought back all files that the checkpoint had removed](bugs/checkpoint-changed-input-restores-removed-files.md)
- [Without `--report`, a resumed job's checksum list had only its last attempt](bugs/checkpoint-checksum-list-omits-attempts.md)
- [A clock that was 20 ms ahead hid the marker](bugs/checkpoint-clock-offset-hides-marker.md)
- [A leader with a fast clock made old precopies supersede new ones](bugs/checkpoint-clock-offset-recovers-old-result.md)
- [With clocks 130 s apart and node-local locks, `recover` took over a running job](bugs/checkpoint-clock-offset-recovers-running-job.md)
- [After a clock step backwards, half a generation replaced the checkpoint](bugs/checkpoint-clock-step-mixes-generations.md)
- [`mayfly checkpoint` fails if a cut takes over 2 s](bugs/checkpoint-command-times-out.md)
- [A commit makes an input give `EIO` if that is a hard link of a checkpoint file](bugs/checkpoint-commit-fails-hard-linked-input.md)
- [A log in the checkpoint's `ARCHIVE_DIR` was replaced by a commit, or prevented every restart](bugs/checkpoint-commit-replaces-job-log.md)
- [Results of the last commit were removed when the program deleted them later](bugs/checkpoint-committed-results-are-swept.md)
- [A complete replacement of an earlier result counts as partial](bugs/checkpoint-complete-replacement-is-partial.md)
- [A worker's crash in a resumed job committed half a file over the only checkpoint](bugs/checkpoint-crashed-worker-commits-half-generation.md)
- [A resumed job gets `ENOENT` for a new entry in a directory of earlier results](bugs/checkpoint-create-misses-earlier-parent.md)
- [A commit lacks a closed or committed file whose appender has died](bugs/checkpoint-dead-appender-drops-file.md)
- [The new file of a dead writer prevented the last commit](bugs/checkpoint-dead-log-writer-blocks-last-commit.md)
- [A commit lacks a closed file that a dead writer has extended without `O_APPEND`](bugs/checkpoint-dead-writer-drops-extended-file.md)
- [A restart lacks a staged-in checkpoint file that was renamed before its writer died](bugs/checkpoint-dead-writer-drops-renamed-input.md)
- [100 nested new directories prevent the commit and every restart](bugs/checkpoint-deep-tree-blocks-restart.md)
- [Removed input returned after a checkpoint's manifest had been deleted](bugs/checkpoint-deleted-manifest-restores-removed-input.md)
- [A job hung if its checkpoint's archive directory contained the state directory](bugs/checkpoint-directory-contains-state-directory.md)
- [A commit is clean although a file is still open after the close of a duplicate](bugs/checkpoint-duplicate-close-makes-commit-clean.md)
- [An earlier report in the checkpoint's `ARCHIVE_DIR` prevents restarts](bugs/checkpoint-earlier-report-prevents-restart.md)
- [A job whose committed files had been deleted got none of its input there](bugs/checkpoint-emptied-directory-withholds-input.md)
- [A generation was not committed if a scan met its empty marker before the close](bugs/checkpoint-empty-marker-is-ordered-too-early.md)
- [Empty markers are ambiguous](bugs/checkpoint-empty-markers.md)
- [Of two attempts that appended equal records to a result, one record was lost](bugs/checkpoint-equal-append-is-dropped.md)
- [A node's death ended a half generation, or hid a whole one](bugs/checkpoint-eviction-changes-newest-file.md)
- [The example kept the checkpoints of finished slabs after a restart](bugs/checkpoint-example-keeps-stale-checkpoints.md)
- [A resumed job's `O_EXCL` create destroys an earlier result](bugs/checkpoint-exclusive-create-destroys-result.md)
- [A failed final commit loses the deleted results of the commit before it](bugs/checkpoint-failed-final-commit-loses-results.md)
- [A failed job discards a committed result that it has moved out of the stage-out path](bugs/checkpoint-failed-job-discards-moved-result.md)
- [After a result that keeps failing, `mayfly recover` sets later results aside and succeeds](bugs/checkpoint-failing-result-withholds-later-results.md)
- [A resumed job gets the torn version of a result that was closed at the commit](bugs/checkpoint-file-opened-after-commit-is-withheld.md)
- [The daemons requeued a finished job whose batch host died during the final stage-out](bugs/checkpoint-finished-job-requeued.md)
- [The job after one that had emptied its checkpoint lacked input with the same names](bugs/checkpoint-finished-job-withholds-new-input.md)
- [The removal of a flag file was committed without the append before it](bugs/checkpoint-flag-removal-without-append.md)
- [After a fresh start, a result that a command had published was not restored](bugs/checkpoint-fresh-start-hides-published-result.md)
- [An archive that uncommitted copies had filled failed every recovery](bugs/checkpoint-full-archive-blocks-recovery.md)
- [In a full store, a commit replaced the only copy of a restored file](bugs/checkpoint-full-store-loses-restored-file.md)
- [After 50,000 directories, the unlink of an intermediate skips a generation](bugs/checkpoint-full-table-skips-generation.md)
- [A resumed job finds a result that its glob should have removed](bugs/checkpoint-glob-misses-restorable-result.md)
- [A part that was overwritten and grew counted as a log](bugs/checkpoint-growing-part-counts-as-log.md)
- [A result that changed during every copy was never saved](bugs/checkpoint-growing-result-is-never-saved.md)
- [A half-overwritten open file replaces its committed version if it has also grown](bugs/checkpoint-grown-overwrite-is-committed-torn.md)
- [A restart published an atomically renamed directory with `_SUCCESS` alone](bugs/checkpoint-half-directory-is-published.md)
- [A new hard link could take the precopy of another name of its file](bugs/checkpoint-hard-link-takes-precopy.md)
- [A resumed job that opens a result with h5py's mode `a` replaces the earlier datasets](bugs/checkpoint-hdf5-append-replaces-result.md)
- [A commit of many directories counts as a hung archive](bugs/checkpoint-healthy-archive-counts-as-hung.md)
- [A writable descriptor that is never written blocks all commits](bugs/checkpoint-idle-descriptor-blocks-commits.md)
- [An in-place job never got an added input after an attempt without a commit](bugs/checkpoint-in-place-job-loses-added-input.md)
- [An in-place job without initial files in its checkpoint resumed with uncommitted ones](bugs/checkpoint-in-place-job-without-input-gets-uncommitted-files.md)
- [An in-place job that had replaced an input file by a directory could not restart](bugs/checkpoint-in-place-type-change-blocks-restart.md)
- [A restart publishes a rewritten index without a result whose precopy has failed](bugs/checkpoint-index-precedes-failing-result.md)
- [A restart publishes a rewritten index without the result that it names](bugs/checkpoint-index-precedes-its-result.md)
- [Without a declared marker, a commit lacks a renamed or reopened file that is being extended](bugs/checkpoint-inferred-commit-drops-extended-file.md)
- [Without a marker, a commit lacks a closed file that is open again](bugs/checkpoint-inferred-commit-omits-reopened-file.md)
- [Without a declared marker, generations can be mixed or missed](bugs/checkpoint-inferred-generations.md)
- [The job after one that has emptied its checkpoint can get stale files, or lack new input](bugs/checkpoint-input-after-a-finished-job-is-wrong.md)
- [A resumed job cannot always tell a changed input from an earlier attempt's result](bugs/checkpoint-input-and-result-are-confused.md)
- [No restart was possible if the commit had a file where the input had a directory](bugs/checkpoint-input-directory-blocks-restart.md)
- [The commit of a busy directory had states that never existed](bugs/checkpoint-instant-is-not-an-instant.md)
- [A restart that was killed midway could not be repeated](bugs/checkpoint-killed-restart-is-not-repeatable.md)
- [A checkpoint of a million files evicts each leader](bugs/checkpoint-large-directory-evicts-leaders.md)
- [A part that is closed and renamed after the marker is committed under its temporary name](bugs/checkpoint-late-part-keeps-temporary-name.md)
- [A restart sets committed results aside if their name later gets another file type](bugs/checkpoint-later-file-hides-committed-directory.md)
- [A symlink that was replaced during each copy prevented every commit](bugs/checkpoint-latest-link-starves-commits.md)
- [`tar` fails on a directory of earlier results](bugs/checkpoint-listing-changes-restored-directory.md)
- [A resumed job that numbers a file from a listing replaces an earlier result](bugs/checkpoint-listing-omits-earlier-results.md)
- [A `--log-dir` in the checkpoint's `ARCHIVE_DIR` prevents every restart](bugs/checkpoint-log-directory-blocks-restart.md)
- [One line of a log destroys the last whole generation](bugs/checkpoint-log-line-displaces-previous-commit.md)
- [Removed input returned if the launching host lacked the input's mount](bugs/checkpoint-login-host-restores-removed-input.md)
- [A process that polls for the existence of a marker that stays open can overtake it](bugs/checkpoint-long-open-marker-is-overtaken.md)
- [More than 64 logs replace COMMAND's exit code with 123](bugs/checkpoint-many-logs-replace-exit-code.md)
- [Many withheld results fail the resumed job, and equal names restore other directories](bugs/checkpoint-many-withheld-results-fail-resumed-job.md)
- [A race took a marker for a log](bugs/checkpoint-marker-taken-for-log.md)
- [A process that polls the marker can begin the next generation before the cut](bugs/checkpoint-marker-visible-before-cut.md)
- [A failover could make the drain forget an inferred marker](bugs/checkpoint-missed-marker-is-forgotten.md)
- [Renaming a backup directory commits a half-written generation](bugs/checkpoint-moved-backup-completes-generation.md)
- [A killed restart of a moved checkpoint could not be repeated](bugs/checkpoint-moved-checkpoint-keeps-stale-link.md)
- [A resumed job renames or removes a directory without its earlier results](bugs/checkpoint-moved-directory-lacks-earlier-results.md)
- [A restart lacks an empty result directory that was renamed after the commit](bugs/checkpoint-moved-empty-result-directory-is-lost.md)
- [The commit of a renamed open file made its restore fail](bugs/checkpoint-moved-file-link-fails-import.md)
- [A project that is copied or moved after an orderly ending resumes without its results](bugs/checkpoint-moved-project-loses-results.md)
- [A result that was moved away before the marker returns after a kill](bugs/checkpoint-moved-result-returns-after-commit.md)
- [`mv` replaces an earlier result that it should have kept or moved into](bugs/checkpoint-mv-replaces-earlier-entry.md)
- [The removal of an entry that follows the marker waits for the archive](bugs/checkpoint-new-entry-waits-for-results.md)
- [On NFS, a deposed leader could remove a file of a later commit](bugs/checkpoint-nfs-removal-bypasses-fence.md)
- [The report of an older attempt overrode the newer result list](bugs/checkpoint-older-report-overrides-result-list.md)
- [A restart brought back a removed input whose name a new open file had](bugs/checkpoint-omitted-path-restores-removed-input.md)
- [The warning about an open file in a withheld directory outlasted the rewritten result](bugs/checkpoint-open-file-in-withheld-directory-keeps-warning.md)
- [A commit lacks a result that an open file replaces after the marker](bugs/checkpoint-open-file-replaces-unsaved-result.md)
- [A marker that stays open delays its own writer by several seconds](bugs/checkpoint-open-marker-delays-its-writer.md)
- [A part that stays open after the marker can count as a log](bugs/checkpoint-open-part-counts-as-log.md)
- [Without a marker, an open file that has replaced a committed one prevents commits](bugs/checkpoint-open-replacement-blocks-inferred-commits.md)
- [A restart gave a half-written, open result its name without a warning](bugs/checkpoint-open-result-is-published.md)
- [`..` in `ARCHIVE_DIR` prevented a restart, or made its report fail](bugs/checkpoint-parent-components-in-paths.md)
- [A marker is committed with half of a paused node's part that has no siblings](bugs/checkpoint-paused-writer-counts-as-dead.md)
- [A marker is committed without the open part of a paused node](bugs/checkpoint-paused-writer-part-is-left-out.md)
- [After a termination signal, a resumed job succeeds without a closed result that was open again](bugs/checkpoint-preemption-hides-withheld-result.md)
- [The previous commit takes the space that results need](bugs/checkpoint-previous-commit-displaces-results.md)
- [A command's publication made a restart restore a single result as a directory](bugs/checkpoint-publication-turns-file-into-directory.md)
- [A published and removed single-file stage-out was restored](bugs/checkpoint-published-single-file-returns.md)
- [A read-only result directory made every restart and recovery fail](bugs/checkpoint-read-only-directory-blocks-restart.md)
- [`mayfly recover` before a restart publishes a directory with `_SUCCESS` alone](bugs/checkpoint-recover-publishes-half-directory.md)
- [A resumed job's report omits what `mayfly recover --report` has published](bugs/checkpoint-recovery-report-is-not-carried.md)
- [A restart sets committed results aside if their directory was removed and created again](bugs/checkpoint-recreated-directory-hides-results.md)
- [A resumed job that recreates or renames a continued result loses its earlier bytes](bugs/checkpoint-recreated-result-lacks-earlier-bytes.md)
- [A restart publishes a `_SUCCESS` file that was deleted and created again before its parts](bugs/checkpoint-recreated-success-file-precedes-parts.md)
- [Three decisions still compare wall clocks](bugs/checkpoint-remaining-clock-comparisons.md)
- [Deleting the old parts committed the marker alone](bugs/checkpoint-removal-commits-bare-marker.md)
- [After a pause, a removed directory stays in a committed checkpoint](bugs/checkpoint-removed-directory-stays.md)
- [A commit has a removed file beside later appends](bugs/checkpoint-removed-file-stays-beside-later-appends.md)
- [A lock file that is removed after the marker prevents every commit](bugs/checkpoint-removed-lock-file-voids-commits.md)
- [A half part that is unlinked after the marker is committed](bugs/checkpoint-removed-open-part-is-committed.md)
- [A marker loses a part of an earlier generation that it still needs](bugs/checkpoint-removed-part-is-committed-beside-marker.md)
- [A result that is removed after the marker can still miss its commit](bugs/checkpoint-removed-result-misses-commit.md)
- [A result that was removed or moved before an undeclared commit returns after a kill](bugs/checkpoint-removed-result-returns-after-undeclared-commit.md)
- [An empty directory that is renamed after the marker has neither name](bugs/checkpoint-renamed-empty-directory-is-lost.md)
- [A marker that got its name by a rename was never the newest file](bugs/checkpoint-renamed-marker-is-not-newest.md)
- [A result that a resumed job has renamed is under neither name after a kill](bugs/checkpoint-renamed-result-vanishes-at-kill.md)
- [Repeating an interrupted `recover --commit previous` selected the rejected commit](bugs/checkpoint-repeated-selection-is-undone.md)
- [A `--report` in the checkpoint's `ARCHIVE_DIR` prevented every restart](bugs/checkpoint-report-in-checkpoint-directory.md)
- [The final report omitted an attempt that had neither a commit nor a report](bugs/checkpoint-report-omits-attempt-without-commit.md)
- [A resumed job's report omitted earlier attempts, and verified](bugs/checkpoint-report-omits-earlier-attempts.md)
- [A report omitted an attempt of version 0.1.0 that had failed before its first commit](bugs/checkpoint-report-omits-failed-job-of-earlier-release.md)
- [A report omits the results of a finished job of version 0.1.0](bugs/checkpoint-report-omits-job-of-earlier-release.md)
- [A resumed job's report lacked files that a killed attempt had staged out itself](bugs/checkpoint-report-omits-stage-out-command.md)
- [A job that is requeued after it has emptied its checkpoint ends with an empty report](bugs/checkpoint-requeue-after-the-end-empties-report.md)
- [A requeued job took over the checkpoint of another, suspended job](bugs/checkpoint-requeued-job-ignores-other-job.md)
- [A finished job without results got another job's report](bugs/checkpoint-rerun-reinstates-foreign-report.md)
- [After SIGTERM, the restart did not name a synced result that the commit lacked](bugs/checkpoint-restart-hides-missing-result.md)
- [A restart restores a removed generation, which can fill the archive](bugs/checkpoint-restart-restores-removed-generation.md)
- [A restored log that was appended to after the marker hid it](bugs/checkpoint-restored-log-hides-marker.md)
- [No resumed attempt commits if each keeps its own log open](bugs/checkpoint-restored-log-is-sibling-part.md)
- [A thread gets `ENOENT` for an earlier result while the main thread creates a file](bugs/checkpoint-restored-result-is-missing-in-thread.md)
- [A commit lacks a result that is deleted before its first precopy is complete](bugs/checkpoint-result-deleted-before-its-precopy.md)
- [A result of an attempt without a commit returns two attempts later](bugs/checkpoint-result-of-uncommitted-attempt-returns.md)
- [A result that is open at a second commit is restored in an older version](bugs/checkpoint-result-open-at-second-commit-is-not-withheld.md)
- [Replacing an earlier result by a directory, or the reverse, fails every later attempt](bugs/checkpoint-result-replaced-by-other-type.md)
- [A resumed job that has no task left exits with 123](bugs/checkpoint-resumed-job-without-new-results-fails.md)
- [A resumed job that updates or touches a result destroys its earlier contents](bugs/checkpoint-resumed-update-destroys-result.md)
- [After a restart or the leader's death, a removed generation fills the archive](bugs/checkpoint-retained-generation-fills-archive.md)
- [A result that returns with its size and mtime is never restored again](bugs/checkpoint-returned-result-is-not-restored.md)
- [Without a marker, a commit lacks a renamed open file whose old name is reused](bugs/checkpoint-reused-name-drops-renamed-file.md)
- [`recover --commit` left the changed files of the reverted commit in place](bugs/checkpoint-revert-keeps-changed-files.md)
- [`recover` offered a revert that fails for an archive of an earlier release](bugs/checkpoint-revert-of-earlier-release-fails.md)
- [After a revert to the previous commit, an in-place job's report does not verify](bugs/checkpoint-reverted-in-place-job-fails-verification.md)
- [A marker that was written twice no longer waited for an open part](bugs/checkpoint-rewritten-marker-skips-open-part.md)
- [A resumed job fails although it has written a withheld result again, with an older mtime](bugs/checkpoint-rewritten-result-with-old-mtime-fails-job.md)
- [A resumed job that rotates or edits a result gets 123 or a false warning](bugs/checkpoint-rotated-result-is-partial.md)
- [A program that rotated its checkpoints and logged got exit code 123](bugs/checkpoint-rotation-replaces-exit-code.md)
- [A second job was not refused while the first restored the checkpoint](bugs/checkpoint-second-job-not-refused.md)
- [With a second marker, an open part is committed with half of the next generation](bugs/checkpoint-second-marker-admits-overwritten-part.md)
- [Two stage-outs with one archive directory each restore the results of both](bugs/checkpoint-shared-archive-restores-foreign-results.md)
- [A marker was committed without the records of a dead or shared descriptor](bugs/checkpoint-shortened-file-loses-records.md)
- [The stage-out of one file is restored as a directory](bugs/checkpoint-single-file-result-becomes-directory.md)
- [`mayfly stage-out` in a resumed job destroyed an appended result](bugs/checkpoint-stage-out-command-destroys-result.md)
- [`mayfly stage-out` in a resumed job omits the earlier results](bugs/checkpoint-stage-out-command-omits-earlier-results.md)
- [Staged-in files below the checkpoint directory were never copied](bugs/checkpoint-staged-in-files-count-as-committed.md)
- [A resumed job replaced a result by the unchanged input](bugs/checkpoint-staged-input-reverts-result.md)
- [A result that was staged out by a command and then removed returns after a restart](bugs/checkpoint-staged-out-result-returns.md)
- [A paused daemon commits half a generation as declared](bugs/checkpoint-stale-declaration-commits-later-state.md)
- [A full archive deleted a restored file that the committed marker needed](bugs/checkpoint-stale-retained-file-is-freed.md)
- [The rename that publishes a generation is not committed after a status file was rewritten](bugs/checkpoint-status-file-hides-directory-rename.md)
- [A restart can publish a `_SUCCESS` file before the parts that preceded it](bugs/checkpoint-success-file-precedes-parts.md)
- [A restart can publish a `_SUCCESS` file beside an earlier version of a part](bugs/checkpoint-success-file-precedes-rewritten-part.md)
- [A new leader commits a generation whose result was removed unsaved](bugs/checkpoint-successor-commits-skipped-generation.md)
- [Synced appends to a closed result are dropped if another write follows](bugs/checkpoint-synced-appends-are-dropped.md)
- [A log that was synced before each checkpoint blocked all commits](bugs/checkpoint-synced-log-blocks-commits.md)
- [A log with one unsynced record lost its synced records beside each declared marker](bugs/checkpoint-synced-log-keeps-old-version.md)
- [After a kill of the whole job, a temporary result fails the resumed job](bugs/checkpoint-temporary-result-fails-resumed-job.md)
- [Half a file of a terminated writer replaced the checkpoint if COMMAND exited with 0](bugs/checkpoint-terminated-writer-replaces-checkpoint.md)
- [A dead writer's appends after the last marker were committed](bugs/checkpoint-torn-append-follows-marker.md)
- [A marker commits a dead writer's torn appends](bugs/checkpoint-torn-append-is-committed.md)
- [A resumed job that truncated its log never committed](bugs/checkpoint-truncated-log-blocks-resumed-job.md)
- [An open status file that is truncated in each generation blocks all commits](bugs/checkpoint-truncated-status-file-blocks-commits.md)
- [A commit is clean although a synced file has later stores or `--write-behind` writes](bugs/checkpoint-unacknowledged-writes-leave-commit-clean.md)
- [After a commit without a listing of its input, a stage-in brings back removed files](bugs/checkpoint-unlisted-input-restores-removed-files.md)
- [The closed files of an unpublished directory had `ok` lines in the report](bugs/checkpoint-unpublished-directory-is-reported.md)
- [A cut that cannot be copied cancels the running commit](bugs/checkpoint-unreadable-cut-cancels-commit.md)
- [A file that its owner cannot read blocked every restart](bugs/checkpoint-unreadable-file-blocks-restart.md)
- [A directory with mode 0300 among the archive's results blocks all commits](bugs/checkpoint-unreadable-result-directory-blocks-commits.md)
- [A new marker that a failure closes unwritten commits half a generation](bugs/checkpoint-unwritten-marker-commits-half-generation.md)
- [A resumed job succeeded although a restart had withheld a closed result](bugs/checkpoint-withheld-result-counts-as-success.md)
- [A new file that is open at the marker is committed half written if its writer dies after the marker](bugs/checkpoint-writer-dies-after-marker.md)

### Client

- [A preloaded unlink in an unreachable directory gave `EIO` only after two timeouts](bugs/client-announced-call-waits-twice.md)
- [A resumed job's shorter result was partial if a preloaded process had created it with `O_TRUNC` and renamed it](bugs/client-announced-create-loses-truncation.md)
- [With `--write-behind`, an append succeeded after a deferred write had failed](bugs/client-append-after-failed-write.md)
- [With `--write-behind`, reads and writes of one file deadlocked a node](bugs/client-write-behind-read-deadlock.md)
- [The node's block cache counted as the memory of each worker](bugs/client-block-cache-counts-as-worker-memory.md)
- [`mayfly_close` in a child closed an unrelated descriptor](bugs/client-c-api-closes-other-file.md)
- [After `mayfly_close`, an idle child kept the file from being staged out](bugs/client-c-api-file-open-in-child.md)
- [Under the preload library, calls of the C API that needed the mount failed](bugs/client-c-api-under-preload.md)
- [A node that died just after the close of a duplicate left a half file that got its name](bugs/client-close-of-duplicate.md)
- [Closing many writable files took quadratic time](bugs/client-close-time-is-quadratic.md)
- [A result that was closed just before its node died counted as unconfirmed](bugs/client-closed-result-unconfirmed.md)
- [Direct system calls on a placeholder answered wrongly](bugs/client-direct-system-calls.md)
- [A wait for `flock` on a directory failed with `EINTR` after a stop](bugs/client-directory-lock-interrupted.md)
- [Another thread's `write` failed with `EBADF` during `dup2`](bugs/client-dup2-not-atomic.md)
- [Before Linux 6.6, a preloaded process with tcmalloc could not map a file](bugs/client-earlier-mmap-gives-enodev.md)
- [A checkpoint that was only opened with `O_TRUNC` counted as closed](bugs/client-emptied-checkpoint-committed.md)
- [A preloaded `read` that failed in part returned a short count, and no call reported the error](bugs/client-failed-read-returns-short-count.md)
- [An `fallocate` gave a killed writer's file its name](bugs/client-fallocate-clears-killed-writer.md)
- [Under the preload library, `FIOASYNC` with 0 gives `ENOTTY`](bugs/client-fioasync-gives-enotty.md)
- [A new, open log blocked commits for 30 s once its preloaded writer had forked](bugs/client-fork-blocks-commit.md)
- [An `fsync` through a second descriptor did not count as a sync](bugs/client-fsync-through-other-descriptor.md)
- [`ftruncate` counted as synced, so an empty file replaced the archive's checkpoint](bugs/client-ftruncate-counts-as-synced.md)
- [Half a file of a dead node got its final name and an `ok` line](bugs/client-half-file-of-dead-node.md)
- [The death of an idle holder of a descriptor withheld complete files](bugs/client-idle-holder-counts-as-writer.md)
- [A watcher got no events for an open file whose original path no longer led to it](bugs/client-inotify-misses-open-files.md)
- [An invalid buffer or path raised `SIGSEGV`, not `EFAULT`](bugs/client-invalid-address.md)
- [The daemon read an invalid `bool` from a client's memory](bugs/client-invalid-bool.md)
- [The kernel reported wrong names after a process's own `rename`, `unlink` or `rmdir`](bugs/client-kernel-names-stale.md)
- [A killed child that had mapped an inherited descriptor left a half file that counted as closed](bugs/client-killed-child-mapper.md)
- [The death of a child that had mapped an inherited descriptor went unnoticed](bugs/client-killed-child-with-own-mapping-is-missed.md)
- [The death of a writer with only a mapping went unseen if it had just started threads](bugs/client-killed-mapper-is-reaped-early.md)
- [Before Linux 6.15, the half file of a killed preloaded mapper counted as complete](bugs/client-killed-preloaded-mapper.md)
- [A killed child of `fork` and `exec` can make its parent's complete mapped file partial](bugs/client-killed-subprocess-of-mapper.md)
- [A killed writer's half file had no warning if it had synced and then forked](bugs/client-killed-writer-unmarked-after-fork.md)
- [A file that the last node had closed itself counted as unconfirmed](bugs/client-last-node-close-unconfirmed.md)
- [On the last node, an `O_RDWR` descriptor could not be mapped or inherited](bugs/client-last-node-placeholder.md)
- [The last of two nodes published the other's half-written file](bugs/client-last-node-publishes-half-file.md)
- [On the last node, a preloaded `read` through `O_RDWR` failed with `EROFS`](bugs/client-last-node-read-erofs.md)
- [The mark of a killed writer arrived after its retry, and made a closed result partial](bugs/client-late-kill-mark.md)
- [A write through shared memory raised the kernel's size again after a truncate](bugs/client-late-notification-undoes-truncate.md)
- [A job script did not see a file system that it had mounted inside the store](bugs/client-later-submount-ignored.md)
- [io_uring reads failed if liburing arrived with a plug-in](bugs/client-liburing-loaded-later.md)
- [An appending `writev` of many buffers was torn whenever the preload library left it to FUSE](bugs/client-long-writev.md)
- [The death of a mapper whose main thread has exited goes unnoticed](bugs/client-mapper-without-main-thread.md)
- [`mprotect`, or `munmap` of one page, hid the death of a preloaded mapper](bugs/client-mapping-reports-miss-mprotect.md)
- [After an eviction, `pread` returned bytes that the same process had overwritten](bugs/client-mirror-hides-own-writes.md)
- [`mmap` gave `ENFILE` while another thread forked](bugs/client-mmap-fails-beside-move.md)
- [`mmap` of a store file failed in MPI programs that use UCX](bugs/client-mmap-fails-with-ucx.md)
- [Changes of unrelated mounts sent a cached path to the kernel](bugs/client-mount-changes-end-fast-path.md)
- [A terminated reader was blamed for stores through an inherited mapping](bugs/client-reader-is-blamed-for-inherited-mapping.md)
- [A process that had waited for its connection lost the mirror for good](bugs/client-slow-connection-shortens-lease.md)
- [After a first `open` at the descriptor limit, `flock` on a directory excluded only on its node](bugs/client-mounts-missed-at-descriptor-limit.md)
- [Without a lease, each move off the read mount waited for two timeouts](bugs/client-moves-multiply-io-timeout.md)
- [A preloaded create hung after a change of the mount table](bugs/client-nested-scope-deadlocks.md)
- [A surviving rank's close hid a dead node's half slab of a shared file](bugs/client-other-rank-clears-lost-writer.md)
- [One rank's close hid that another rank of a dead node had the file open](bugs/client-other-rank-hides-node-death.md)
- [A placeholder could not be replaced at the node's limit of open files](bugs/client-placeholder-at-open-limit.md)
- [A dead daemon's descriptor was reopened on the next mount at its path](bugs/client-placeholder-revived.md)
- [Under the preload library, a `read` into an outdated mapped page could be dropped](bugs/client-preloaded-read-into-mapping-is-not-stored.md)
- [Under the preload library, a `read` did not revalidate mappings](bugs/client-preloaded-read-leaves-mapping-stale.md)
- [A preloaded `stat` or `read` showed a change that the caller's mapping lacked](bugs/client-preloaded-stat-skips-mapping-update.md)
- [Five calls through libc gave other results on the read mount](bugs/client-read-mount-changes-libc-calls.md)
- [A read from a shared descriptor of the read mount into a mapping was dropped](bugs/client-read-mount-read-into-mapping-dropped.md)
- [A `read` at the end of a file moved a shared offset](bugs/client-read-moves-shared-offset.md)
- [Preloaded programs changed files through a read-only bind mount](bugs/client-read-only-bind-mount-ignored.md)
- [A request of a killed, reaped process destroyed a file that its retry had closed](bugs/client-reaped-request-applied-late.md)
- [A daemon retried a reaped process's write after a partition](bugs/client-reaped-write-retried.md)
- [An `fcntl` lock from before `exec` was dropped although the process closed nothing](bugs/client-record-lock-lost-after-exec.md)
- [An `fcntl` lock vanished when another thread used its own descriptor of the file](bugs/client-record-lock-lost-between-threads.md)
- [Large reads of stopped or page-faulting processes stalled all I/O of their node](bugs/client-remainders-stall-node.md)
- [Several preloaded processes on different nodes succeeded with the same `rename`](bugs/client-rename-has-two-winners.md)
- [An `ftruncate` without any write cleared a killed writer's mark](bugs/client-resize-clears-dead-writer.md)
- [A restarted node's next writer silently cleared the mark of its crashed predecessor](bugs/client-restarted-node-clears-lost-writer.md)
- [Repeating a revoked shared `flock` succeeded beside another node's exclusive lock](bugs/client-revoked-lock-granted-again.md)
- [A preloaded `pwritev2` with `RWF_APPEND` overwrote other nodes' records](bugs/client-rwf-append.md)
- [A second mapping of a file hid the death of the process that had mapped it first](bugs/client-second-mapper-hides-killed-writer.md)
- [A second mapping of a killed process hid the stores of its first](bugs/client-second-mapping-hides-killed-mapper.md)
- [A preloaded `sendfile` was not as current as `read`](bugs/client-sendfile-stale.md)
- [A parent and its child that read one descriptor got some records twice and others never](bugs/client-shared-offset-duplicates-records.md)
- [A follower read NUL bytes from a log that a parent and its child wrote through one descriptor](bugs/client-shared-offset-follower-reads-nul.md)
- [Unlocking a shared `flock` did not publish the node's stores into a mapping](bugs/client-shared-unlock-skips-stores.md)
- [A preloaded thread kept `SIGTERM` blocked while it waited for another thread's call](bugs/client-signal-blocked-during-wait.md)
- [A handler on a signal stack of 8 KiB crashed in its first `open`](bugs/client-signal-stack-overflow.md)
- [After `dup2` onto a stream's descriptor, the stream's output was dropped](bugs/client-stream-output-lost-after-dup2.md)
- [A surviving preloaded rank cleared the mark of a killed one](bugs/client-surviving-rank-clears-kill.md)
- [A preloaded `O_DSYNC` write to a small file did not count as a sync](bugs/client-synchronous-write-not-committed.md)
- [In a time namespace, a process read stale data from the mirror of an evicted node](bugs/client-time-namespace-stale-read.md)
- [An open with `O_TRUNC` beside a write through shared memory left the kernel's size at 0](bugs/client-truncating-open-leaves-kernel-size-zero.md)
- [A preloaded append of 1 MiB from one unaligned buffer was torn](bugs/client-unaligned-append-torn.md)
- [A terminated reader was blamed for the stores of its earlier, unmapped mapping](bugs/client-unmapped-stores-are-partial.md)
- [A parent's earlier mappings of other files hid a killed mapper](bugs/client-earlier-mappings-hide-killed-mapper.md)
- [After `ENOSPC`, a preloaded write could store bytes beyond the count that it returned](bugs/client-write-beyond-count.md)

### Core

- [`fallocate` could succeed without extending the file after a read-only period](bugs/core-allocation-trusts-survivor-size.md)
- [A peer on a saturated link was declared unreachable while its replies arrived](bugs/core-saturated-peer-is-unreachable.md)
- [A machine that stalled was evicted for packet loss on a lossless network](bugs/core-stall-counts-as-loss.md)
- [A reader that got its replies slowly lost its connection](bugs/core-slow-reader-loses-connection.md)
- [The loss of a failure domain got a node with many open files evicted repeatedly](bugs/core-domain-loss-evicts-readers.md)
- [One blackholed TCP connection gave `EIO` on healthy nodes](bugs/core-blackholed-connection.md)
- [The simulator's lock check can reject a shared lock whose conflicting holder has crashed](bugs/core-checker-misses-exit-of-lock-holder.md)
- [Open files and listings took a daemon beyond `--memory`](bugs/core-clients-exceed-memory.md)
- [A file that a node closed during its eviction kept its space after that node's silent death](bugs/core-closed-writer-stays-a-user.md)
- [Hundreds of concurrent directory moves gave `EIO` without a fault](bugs/core-concurrent-directory-moves.md)
- [A shard with a corrupt block kept one copy after a silent death](bugs/core-corrupt-block-delays-reprotection.md)
- [A disk that kept returning wrong bytes was never retired](bugs/core-corrupting-disk-not-retired.md)
- [A crash beside a small node ended all writes](bugs/core-crash-beside-small-node-ends-writes.md)
- [An overwrite survived its writer's crash, but the file kept its old mtime](bugs/core-crash-loses-mtime.md)
- [A create that spanned its node's eviction could return a descriptor of a freed file](bugs/core-create-across-eviction-gives-eio.md)
- [With unequal disks, a dead node's capacity still raised the admission limit](bugs/core-dead-peer-raises-limit.md)
- [With two members, one silent death during a change of the members stops the store](bugs/core-death-during-change-of-two.md)
- [One link that passes heartbeats but no data is never repaired while other links have queues](bugs/core-blocked-link-needs-third-node.md)
- [The echoes of all members displace the data of a slow node](bugs/core-echoes-flood-slow-node.md)
- [An empty store gave `ENOSPC`, a refused `link` took effect, and a backup moved without end](bugs/core-empty-store-enospc-and-endless-migration.md)
- [Suspected: an append whose reply an eviction loses is repeated after a hole was punched over it](bugs/core-erased-append-without-reply-is-repeated.md)
- [An evicted node's reads over a bad link stalled the healthy nodes for a minute](bugs/core-evicted-reader-blocks-reply-memory.md)
- [`fallocate` on a retired node gives `ENOSPC` if it samples a node whose disk has filled](bugs/core-fallocate-samples-full-disk.md)
- [`fallocate` on a retired node gave `ENOSPC` in a store with free space](bugs/core-fallocate-trusts-stale-sample.md)
- [A fence outlasted its owner's `close` during a second fault](bugs/core-fence-outlasts-close.md)
- [An append that got `ENOSPC` could still leave zeros before a later one](bugs/core-first-refused-append-leaves-zeros.md)
- [A follower reads zeros for an append whose node is away for longer than the grace period](bugs/core-follower-reads-zeros-after-grace-period.md)
- [A follower reads zeros for a part of an evicted node's extending write](bugs/core-follower-reads-zeros-of-extending-write.md)
- [One pause made a follower read zeros for an append that succeeded](bugs/core-follower-reads-zeros-of-paused-append.md)
- [One disk filled early in a store that was 40% full, and applications got `ENOSPC`](bugs/core-full-disk-enospc.md)
- [A daemon whose disk filled early exceeded `--memory`](bugs/core-full-disk-exceeds-memory.md)
- [In a full store, rewriting a file in place gave `ENOSPC`](bugs/core-full-store-overwrite.md)
- [A full store refused to punch a hole whose range included an earlier one](bugs/core-full-store-refuses-hole.md)
- [In a full store, a node with many open files could neither read nor delete](bugs/core-full-store-refuses-opens.md)
- [`F_GETLK` answered wrongly while the last two members were separated](bugs/core-getlk-guesses-on-separated-member.md)
- [Trimming the heap could outlast the lease](bugs/core-heap-trim-outlasts-lease.md)
- [With 4 daemons on 3 hosts, the crash of one host stopped the store for good](bugs/core-host-with-half-of-the-voters.md)
- [A node that serves one file to all others is evicted](bugs/core-hot-file-evicts-its-holder.md)
- [Small reads of a file that all nodes read go to one holder](bugs/core-hot-file-overloads-its-primary.md)
- [With two members, one hung disk made the healthy node fail reads and the stage-out](bugs/core-hung-disk-of-last-two.md)
- [A disk whose writes hung was not retired while its reads worked](bugs/core-hung-writes-with-reads.md)
- [An append across a chunk boundary stalls other appenders at its node's eviction, and can be torn](bugs/core-interrupted-append-across-chunks-is-torn.md)
- [An interrupted append is repeated after a punched hole, or fails although it stored nothing](bugs/core-interrupted-append-misjudges-its-range.md)
- [An unlink freed a file whose descriptor had outlasted its presumed last close, if its node was evicted at once](bugs/core-last-flush-loses-unlinked-file.md)
- [Three nodes that filled up during a pause could not re-protect their first crash](bugs/core-last-members-keep-no-reserve.md)
- [On the last node, locks that nobody held any more blocked readers](bugs/core-last-node-keeps-released-locks.md)
- [A listing on the last node hung for the whole I/O timeout](bugs/core-last-node-listing-stall.md)
- [After a silent death, the last node cannot read an SQLite database that has a journal file](bugs/core-last-node-refuses-sqlite-with-journal.md)
- [On the last node, a shared lock gave `EROFS`](bugs/core-last-node-shared-lock.md)
- [A leader that could send but not receive stalled calls for up to 9 s](bugs/core-leader-that-cannot-receive.md)
- [Locks that the last node had granted behaved wrongly after the recovery](bugs/core-local-locks-after-recovery.md)
- [A deadlock of `fcntl` locks waited for ever](bugs/core-lock-deadlock-waits.md)
- [Once the membership history exceeded 64 KiB, a restarted daemon never joined](bugs/core-long-history-blocks-restart.md)
- [One crash and two pauses left three nodes read-only, and files unreadable](bugs/core-lost-exit-notice.md)
- [Two pauses and a crash silently turned synced files into zeros](bugs/core-merge-drops-local-overlay.md)
- [A merge in a full store waits for space that its own later pages would free](bugs/core-merge-keeps-superseded-data.md)
- [`F_OFD_SETLKW` failed with `EDEADLK` without a deadlock](bugs/core-ofd-lock-false-deadlock.md)
- [A session whose lock was revoked can open a file until its node learns of the eviction](bugs/core-open-escapes-fence.md)
- [Many open files make every lookup a miss](bugs/core-open-files-displace-the-cache.md)
- [A read of a hole in an unlinked file waits for slow writes again and again](bugs/core-orphan-poll-repeats-wait-of-read.md)
- [An overwrite got `ENOSPC` when re-protection ended](bugs/core-overwrite-fails-at-end-of-reprotection.md)
- [Small files with patched headers grew when they were copied, so re-protection never ended](bugs/core-patched-files-not-reprotected.md)
- [A pause during a writable `open` made the stage-out fail a closed file](bugs/core-pause-during-open-marks-file.md)
- [After one of three domains had paused, the crash of another stopped the store for good](bugs/core-paused-domain-loses-its-vote.md)
- [A corrupt block was lost for good although its other holder was only paused](bugs/core-paused-holder-loses-intact-block.md)
- [A pending close dropped a later lock on the last node](bugs/core-pending-close-drops-local-lock.md)
- [A promotion replicated corrupt blocks over an intact copy on a retired node](bugs/core-promotion-spreads-corruption.md)
- [A file with many small holes gave `EIO`, and its shard could be neither re-protected nor merged](bugs/core-punched-file-unreadable.md)
- [Read-only opens depended on the replication between the last two members](bugs/core-reader-waits-for-replication.md)
- [A size that was rebuilt during a sole survival omitted an acknowledged write](bugs/core-rebuilt-size-omits-pending-write.md)
- [After a hang of all disks, the last two storage members were retired although their disks had recovered](bugs/core-recovered-disks-are-retired-in-turn.md)
- [A nearly full store refused writes for which it had space a second later](bugs/core-refusal-precedes-free-space.md)
- [Appends that a full store refused took space beyond its capacity](bugs/core-refused-appends-take-space.md)
- [The delay of a repeatedly evicted node's rejoin can outlast the grace period of its locks](bugs/core-rejoin-backoff-revokes-lock.md)
- [A node with thousands of open, unlinked files is evicted again at every rejoin](bugs/core-rejoin-with-many-orphans-repeats-eviction.md)
- [An unlink right after a node's rejoin could free a file that it had open](bugs/core-rejoined-user-loses-open-file.md)
- [Relays sent the holes of a sparse file as zeros](bugs/core-relay-sends-holes.md)
- [A rename to a new name could overwrite an entry that was created during its decision](bugs/core-rename-overwrites-concurrent-create.md)
- [Renames to longer names took a daemon beyond `--memory`](bugs/core-renames-exceed-memory.md)
- [A replaced daemon that returns gets its successor evicted again and again](bugs/core-replaced-daemon-evicts-successor.md)
- [A restarted daemon can wait forever for the name of its predecessor](bugs/core-restart-reply-after-timeout.md)
- [A restart of one of the last two members can leave the store read-only](bugs/core-restart-with-stale-node-table.md)
- [A retired node serves nothing if the other member dies silently while a third joins](bugs/core-retired-survivor-during-join.md)
- [A retirement withdrew the last live copies of a silently dead domain's shards](bugs/core-retirement-precedes-eviction.md)
- [After a rolling restart, the store gave `ENOSPC` at 62% full](bugs/core-rolling-restart-halves-capacity.md)
- [In a full store an append stored more than its count, so the program's loop duplicated bytes](bugs/core-short-append-stores-beyond-count.md)
- [In a full store an append of at most 1020 KiB could be split around another node's append, without an error](bugs/core-short-append-tears-record.md)
- [A file that is opened during a very short sole survival is never recorded as open](bugs/core-short-survival-leaves-reader-unlisted.md)
- [Four of 95,000 simulator seeds failed](bugs/core-simulator-seeds-undiagnosed.md)
- [Two of 30,000 simulator seeds failed](bugs/core-simulator-seeds-unexplained.md)
- [A slow node was evicted and kept out, so its workers got `EIO`](bugs/core-slow-node-fails-its-workers.md)
- [With small files, a pass of the scrubber took far longer than 10 minutes](bugs/core-slow-scrub-of-small-files.md)
- [A nearly full store stayed degraded although a node had space](bugs/core-stalled-reprotection-blocks-migrations.md)
- [With `--write-behind`, writes to an unavailable shard block those to intact files](bugs/core-stalled-write-behind-blocks-other-files.md)
- [Writes that wait for an unavailable shard block their node's other writes](bugs/core-stalled-writes-hold-memory.md)
- [A throttled node stayed out for good after a short partition](bugs/core-starved-node-never-rejoins.md)
- [A shared checkpoint with power-of-two slots got `ENOSPC` at 26% full](bugs/core-strided-checkpoint-enospc.md)
- [Spilling small strided writes stopped daemons for seconds, and got them evicted](bugs/core-strided-writes-stall-spill.md)
- [A healthy SSD hid the faults of another on the same node](bugs/core-striped-disk-hides-faulty-device.md)
- [A node read as a sole survivor while its peer still changed files](bugs/core-survivor-beside-writable-peer.md)
- [An orphan that a sole survivor had opened was freed](bugs/core-survivor-loses-opened-orphan.md)
- [A file that a sole survivor had opened was freed when its peer returned and unlinked it](bugs/core-survivor-open-file-is-freed.md)
- [The last node read zeros when its returning peer completed a truncate](bugs/core-survivor-reads-zeros-after-truncate.md)
- [A read that ends on a sole survivor returns zeros for data that was truncated meanwhile](bugs/core-survivor-reads-zeros-of-truncated-file.md)
- [A sole survivor showed changes that were later reverted](bugs/core-survivor-shows-uncommitted-changes.md)
- [Three of 100,000 simulator seeds failed](bugs/core-three-simulator-seeds-fail.md)
- [A rename that had given `EIO` could take effect later, and replace a newer file](bugs/core-timed-out-rename-replaces-later-file.md)
- [The data of a node with a larger disk could not be re-protected](bugs/core-unequal-nodes-not-reprotected.md)
- [The pause of an unrelated node stalled reads of a closed file for 8 s](bugs/core-unrelated-pause-stalls-read.md)
- [A retried `CreateWholeFile` succeeded although a merge had invalidated its data](bugs/core-whole-file-acknowledged-after-loss.md)
- [In a full store of two members, a write right after an unlink got `ENOSPC`](bugs/core-write-after-unlink-gets-enospc.md)
- [After one of three nodes died, new writes took the space that re-protection needed](bugs/core-writes-take-reprotection-space.md)

### Mount

- [A mapped read hung and raised `SIGBUS` beside another node's writes and truncates](bugs/mount-announced-page-stalls-beside-truncate.md)
- [A mapped store into a growing file zeroed other nodes' acknowledged writes](bugs/mount-announced-page-zeroes-writes.md)
- [Before Linux 6.6, a `read` with `O_APPEND` misses stores into a mapping](bugs/mount-append-descriptor-misses-stores.md)
- [An append of 256 bytes or more gave `EIO`, although it was stored, while another node truncated the file](bugs/mount-append-fails-beside-truncate.md)
- [Appends of two nodes deadlocked beside readers, and gave `EIO` after `--io-timeout`](bugs/mount-append-turn-deadlocks.md)
- [The requests of one AIO or `io_uring` append were stored in any order](bugs/mount-asynchronous-append-is-reordered.md)
- [AIO reads into heap memory fail with `EINTR`](bugs/mount-asynchronous-read-gives-eintr.md)
- [While the inspector's threads were busy, `RWF_APPEND` began to overwrite other nodes' appends](bugs/mount-busy-inspector-ends-write-inspection.md)
- [A cut-off node's writable mapping stayed stale if a revalidation of the file was in flight](bugs/mount-busy-isolated-mapping-stays-stale.md)
- [A call that begins just after the daemon's death gives `ECONNABORTED`](bugs/mount-call-after-death-gives-econnaborted.md)
- [A successful `chown` does not change the ctime](bugs/mount-chown-keeps-ctime.md)
- [`chown` gives `ESTALE` while `rename` replaces its path](bugs/mount-chown-of-replaced-path-is-stale.md)
- [A `close` moves the mtime back, or replaces one that another node has set](bugs/mount-close-reverts-mtime.md)
- [After a crash of its node, a refused mapping that is read and removed does not fail the job](bugs/mount-crash-forgets-refused-stores.md)
- [A write in flight at a daemon's crash can give `EIO`, which the manual did not list](bugs/mount-crash-gives-undocumented-eio.md)
- [`open` with `O_CREAT` gives `ENOENT` while a symlink or FIFO comes and goes at its name](bugs/mount-create-gives-enoent-beside-symlink.md)
- [`open` gives `EIO` with more files open for both writing and reading than the daemon may have descriptors](bugs/mount-descriptor-limit-gives-eio.md)
- [On a cut-off node, the clean pages that followed a dirty one showed old bytes](bugs/mount-dirty-page-keeps-clean-pages.md)
- [A new `open` on the writer's node reads old bytes after `write`, `fsync` and `close`](bugs/mount-eviction-hides-own-write.md)
- [The loser of equal renames with `RENAME_NOREPLACE` gets `EEXIST`](bugs/mount-exclusive-rename-loser-gets-eexist.md)
- [`RENAME_NOREPLACE` gives `ENOENT` if a directory of the path has the new name](bugs/mount-exclusive-rename-misses-source.md)
- [A write beyond the end turns another node's closed bytes into zeros](bugs/mount-extending-write-zeroes-remote-bytes.md)
- [`msync` dropped stores into a range that another node had added with a truncate or an `fsync`](bugs/mount-extension-drops-mapped-stores.md)
- [One failed writeback makes a whole file unreadable, with its closed data](bugs/mount-failed-writeback-makes-file-unreadable.md)
- [A `fallocate` that spanned a pause stalled its node for 10 s, and left a mapping's size old](bugs/mount-fallocate-blocks-catch-up.md)
- [A store under a revoked lock file lands after the unlock](bugs/mount-fence-ends-before-writeback.md)
- [The holder of a revoked lock overwrites acknowledged updates through a mapping](bugs/mount-fence-misses-writeback.md)
- [A `pread` under a revoked lock is short, and no call reports an error](bugs/mount-fenced-read-is-short.md)
- [A follower of a log reads zeros while its node calls `utime`](bugs/mount-follower-reads-zeros-during-touch.md)
- [The close of a forked mapper, or of a killed writer after its `fsync`, leaves other nodes' mappings stale](bugs/mount-forked-mapper-updates-no-mount.md)
- [A truncate that looked like the rollback of a write gave `EINTR` at every attempt](bugs/mount-genuine-truncate-is-refused.md)
- [`F_GETLK` reports pid 0 after a partial unlock](bugs/mount-getlk-gives-pid-zero.md)
- [A job fails although it has handled a writeback's error from `close` and removed the file](bugs/mount-handled-close-error-fails-job.md)
- [The same `rename` can succeed on several nodes for a file with several links, or beside many other lookups](bugs/mount-hard-link-rename-has-two-winners.md)
- [A `rename` between hard links changes the paths of their descriptors](bugs/mount-hard-link-rename-moves-descriptors.md)
- [Under Yama, `O_PATH` and inotify can get a placeholder after a failed call on the file's old name](bugs/mount-hidden-call-gets-placeholder.md)
- [Outside the daemon's PID namespace, a path that another node replaces can give `ENOENT`](bugs/mount-hidden-open-fails-during-replace.md)
- [Where `/proc` hides the call, a direct `read` did not revalidate mappings](bugs/mount-hidden-read-leaves-mapping-stale.md)
- [A reader outside the daemon's PID namespace is not registered](bugs/mount-hidden-reader-is-not-registered.md)
- [The same `rename` can succeed on several nodes for processes outside the daemons' PID namespaces](bugs/mount-hidden-renames-have-two-winners.md)
- [The low 32 bits of inode numbers collide, so `cpio` gives linked files wrong contents](bugs/mount-inode-numbers-collide-in-cpio.md)
- [Disjoint rows of a `numpy.memmap` failed with `EIO`, without a fault](bugs/mount-interleaved-rows-fail.md)
- [The same `rename` through `io_uring`, or of a 32-bit program, succeeds on several nodes](bugs/mount-io-uring-rename-has-two-winners.md)
- [An `io_uring` read at the end of a file returns repeated bytes](bugs/mount-io-uring-repeats-short-read.md)
- [On a cut-off node, `msync` and `close` of a dirty mapping gave `EIO` 35 s late](bugs/mount-isolated-msync-fails-late.md)
- [A cut-off node's mappings and `sendfile` returned old bytes after another node's `close`](bugs/mount-isolated-node-maps-stale-bytes.md)
- [`link` of an existing file gives `ENOENT`](bugs/mount-link-gives-enoent.md)
- [LMDB on several nodes is not refused, and loses commits](bugs/mount-lmdb-loses-commits.md)
- [A long `RWF_APPEND` gave `EIO` beside another node's idle writer](bugs/mount-long-rwf-append-gives-eio.md)
- [A store into a mapped header overwrites another node's append with zeros after a truncate](bugs/mount-lower-size-leaves-zeroed-page.md)
- [A directory was listed as empty after another node had moved it during a local `rename` or `rmdir`](bugs/mount-moved-directory-is-listed-as-empty.md)
- [A renamed file gives `ESTALE` after a lookup of its old name](bugs/mount-new-name-gives-estale.md)
- [A new descriptor inherits the `F_OFD_SETLK` locks of a closed one](bugs/mount-ofd-lock-is-inherited.md)
- [`open` gives `EAGAIN` just as a restarted daemon mounts](bugs/mount-open-gives-eagain-during-restart.md)
- [An `open` waited 1 s after a `chown` of a file that had just been closed](bugs/mount-open-stalls-after-chown-of-closed-file.md)
- [An `O_RDWR` open waited for all dirty pages of other nodes](bugs/mount-open-waits-for-remote-writebacks.md)
- [After `ftruncate`, a node reads zeros for its own synced write](bugs/mount-own-write-reads-as-zeros.md)
- [In the cached mode, a page fault during truncates of two nodes can raise `SIGBUS`](bugs/mount-page-fault-during-resize-raises-sigbus.md)
- [A partition beyond `--io-timeout` damaged a mapped file whose program made no call](bugs/mount-partition-damages-idle-mapping.md)
- [An acknowledged `pwrite` is replaced by the bytes that another node wrote before it](bugs/mount-patch-reverts-later-write.md)
- [`rename`, `link` and `mkdir` give `ESTALE` beside renames of the same names](bugs/mount-path-calls-give-estale.md)
- [After a pause of the daemon, `RWF_APPEND` overwrote another node's appends](bugs/mount-pause-ends-write-inspection.md)
- [A paused node lost open files that its prefetcher had prepared](bugs/mount-pause-loses-prefetched-open-file.md)
- [One pause lost an open file that another node unlinked meanwhile, or a temporary file in a full store](bugs/mount-pause-loses-unlinked-file.md)
- [The same `rename` of a directory succeeds on several nodes while a process polls the new name](bugs/mount-polled-directory-rename-has-two-winners.md)
- [A hole that was punched beyond the end erases another node's later write](bugs/mount-punched-hole-zeroes-later-write.md)
- [In the cached mode, a preloaded `read` beside a writable mapping compared all recently written pages](bugs/mount-read-compares-all-written-pages.md)
- [A `read` below the old size did not raise the kernel's size](bugs/mount-read-leaves-size-stale.md)
- [A descriptor with `O_RDONLY | O_TRUNC` reads end of file below another node's write](bugs/mount-read-only-truncating-open.md)
- [A `read` that overlaps an extension or a truncate returns zeros that nobody wrote](bugs/mount-read-returns-padding.md)
- [A readahead, a close and a write deadlocked the reader's daemon](bugs/mount-readahead-deadlocks-daemon.md)
- [The same `rename` succeeds on several nodes if the loser has a readahead in flight](bugs/mount-readahead-erases-rename-record.md)
- [A `read` gets the error of another process's writeback, whose `close` then succeeds](bugs/mount-reader-takes-writeback-error.md)
- [Appends that get `ENOSPC` leave zeros between acknowledged records](bugs/mount-refused-append-leaves-zeros.md)
- [A write that failed with `ENOSPC` stays readable on its node](bugs/mount-refused-write-stays-cached.md)
- [Where `/proc` hides the call, a direct write that fails before its first request truncates the file](bugs/mount-refused-write-truncates-file.md)
- [After a pause, a node's writable mappings stay stale](bugs/mount-rejoined-node-keeps-stale-mapping.md)
- [After a pause, a node answered calls while its mappings still had old bytes](bugs/mount-rejoined-node-maps-stale-bytes.md)
- [The exit of a process with many open files blocks all reads on its node](bugs/mount-release-burst-deadlock.md)
- [A job succeeds with a result that was copied from a mapping whose writeback had failed](bugs/mount-removal-hides-failed-writeback.md)
- [The same `rename` succeeds on several nodes](bugs/mount-rename-has-two-winners.md)
- [A lock that is taken and released by `rename` gets two holders](bugs/mount-rename-lock-has-two-holders.md)
- [The same `rename` succeeds on several nodes if their kernels have an outdated entry for the new name](bugs/mount-rename-to-outdated-name-has-two-winners.md)
- [`opendir` and `chmod` gave `ENOENT` for a directory that `rename` keeps replacing](bugs/mount-replaced-directory-is-absent.md)
- [A rewrite beside preloaded readers stalled for 60 s](bugs/mount-resize-waits-for-forgotten-inode.md)
- [`ftruncate` or `fallocate` and a page read block each other after another node's truncate](bugs/mount-resize-waits-for-short-read.md)
- [After `truncate`, `SEEK_END` gives the old size](bugs/mount-revalidation-undoes-truncate.md)
- [`RWF_APPEND` overwrites another node's appends, and `RWF_NOAPPEND` is ignored, where `/proc` does not show the call](bugs/mount-rwf-append-ignored.md)
- [Without the preload library, `RWF_APPEND` can write into a hole, and `RWF_NOAPPEND` at the old end appends](bugs/mount-rwf-append-misplaced.md)
- [Mappings and `sendfile` missed another node's `fsync` or `truncate`](bugs/mount-sendfile-and-mappings-are-stale.md)
- [After its own `ftruncate`, a process copies zeros from beyond the end](bugs/mount-sendfile-beyond-truncate.md)
- [`sendfile` returns old bytes after a `read` has returned the new ones](bugs/mount-sendfile-stale-after-read.md)
- [A new directory lacked its parent's setgid bit](bugs/mount-setgid-not-inherited.md)
- [Programs that used a mapping as shared memory across nodes, under shared `flock` locks, lost updates](bugs/mount-shared-memory-under-flock.md)
- [After a short `writev` on `O_APPEND`, the thread's next writes were dropped](bugs/mount-short-append-drops-next-writes.md)
- [An append that a fault cut short left no error if its last request had not been sent](bugs/mount-short-append-hides-early-fault.md)
- [The short count of a large write hid the error of a request that had stored bytes](bugs/mount-short-count-hides-error.md)
- [After `O_TRUNC` raced with a write, a node reads the file as empty](bugs/mount-short-read-after-truncating-open.md)
- [An `O_RDWR` open gets a short file after a collision in the table of replied sizes](bugs/mount-size-table-collision.md)
- [`link` gives `ENOENT` while another node appends to the file](bugs/mount-size-update-lowers-link-count.md)
- [After a pause, a split append was torn without an error](bugs/mount-split-append-is-torn-silently.md)
- [Where `/proc` hides the call, a `writev` of over 256 buffers is not one append; before Linux 6.6, nor is a write after `F_SETFL`](bugs/mount-split-appends-are-torn.md)
- [SQLite in WAL mode loses most committed rows when three nodes use short connections](bugs/mount-sqlite-wal-loses-commits.md)
- [After a pause in a store of two, a new `open` misses the other node's closed write](bugs/mount-stale-pages-after-pause.md)
- [A mount hangs if writebacks hold all request buffers and `/tmp` can hold no more](bugs/mount-stall-without-tmpfile.md)
- [A starved process resolves the old name of a renamed directory](bugs/mount-starved-caller-resolves-old-name.md)
- [`stat` of an intact file fails with `EIO` while another process shortens and reopens it](bugs/mount-stat-gives-eio-during-reopen.md)
- [A store of the value that an outdated mapped page already held was dropped, even after the other node's sync](bugs/mount-store-equals-outdated-byte.md)
- [A synced store into an outdated page is torn into a value that nobody wrote](bugs/mount-store-tears-outdated-word.md)
- [Zeros that are stored over another node's append are dropped after a cached write has extended the file](bugs/mount-stored-zeros-are-dropped.md)
- [The last node reads the bytes from before an acknowledged write of the crashed node](bugs/mount-survivor-reads-stale-pages.md)
- [`fsync` of a mapped file never returned while its node had the file open on the read mount](bugs/mount-sync-waits-for-read-mount.md)
- [An `open` after the writer's `close` reads a short file during `utime` or `chmod`](bugs/mount-touch-gives-false-end-of-file.md)
- [`truncate` and an `open` on the same node blocked each other for 5 to 45 s](bugs/mount-truncate-beside-open-stalls.md)
- [`ftruncate` and the readers of a file block each other for 10 s or more](bugs/mount-truncate-stalls-readers.md)
- [Continuous truncates on one node starved a writer on another until its I/O timeout](bugs/mount-truncates-starve-remote-writer.md)
- [Before Enterprise Linux 8.10, a file that is open could show its old bytes after `O_TRUNC`](bugs/mount-truncating-open-keeps-pages.md)
- [After an open with `O_TRUNC` beside another node's sync, later syncs left the kernel's size at 0](bugs/mount-truncating-open-loses-later-sizes.md)
- [`open` with `O_TRUNC` succeeds, but the file keeps its length and contents](bugs/mount-truncating-open-restores-stores.md)
- [With two members, a mapping never showed a write whose `close` had returned during its node's pause](bugs/mount-two-members-keep-stale-mapping.md)
- [The watchdog waits for its own mount under a library that replaces `close`](bugs/mount-watchdog-waits-for-its-own-mount.md)
- [A `pwrite` at the end of a shortened file is stored as zeros](bugs/mount-write-stored-as-zeros.md)
- [A writeback extends a file again after `O_TRUNC`](bugs/mount-writeback-extends-truncated-file.md)
- [The writeback of an earlier store replaces the mtime that `futimens` has set](bugs/mount-writeback-replaces-mtime.md)
- [A writeback reverts an `O_DIRECT` write to other bytes of the page](bugs/mount-writeback-reverts-direct-write.md)
- [A writeback reverts another node's `pwrite` to other bytes of the page](bugs/mount-writeback-reverts-remote-write.md)
- [In the cached mode from Linux 6.17, an extending `pwrite` is stored as zeros if its page is written back meanwhile](bugs/mount-writeback-zeroes-extending-write.md)
- [A writeback turns another node's closed append or `numpy.memmap` slab into zeros](bugs/mount-writeback-zeroes-remote-append.md)
- [`stat` on a writing node ignored an earlier mtime that another node had set](bugs/mount-writer-ignores-remote-utime.md)

### Operation

- [`ulimit -v` below `--memory` aborted a daemon](bugs/operation-address-space-limit-aborts-daemons.md)
- [With `--launcher mpi` under Slurm's `proctrack/cgroup`, a cancellation ended the daemons at once](bugs/operation-cancellation-ends-mpi-step.md)
- [With Open MPI 5 or a launch agent of the user, a cancellation ended the daemons at once](bugs/operation-cancellation-ends-step-of-other-mpi-agents.md)
- [A closed pipe for the output of `mayfly run` killed COMMAND inside its grace period](bugs/operation-closed-output-kills-job.md)
- [The check of the mount ended a container that had the store at another path](bugs/operation-container-is-refused.md)
- [The control ports never timed out a handshake](bugs/operation-control-handshake-timeout.md)
- [A Slurm node that was dead at the launch failed bring-up despite `--min-nodes`](bugs/operation-dead-slurm-node-defeats-min-nodes.md)
- [Bring-up succeeded although the ranks had different store options](bugs/operation-differing-options-accepted.md)
- [`mayfly doctor` on a failed node made its applications write to the local disk](bugs/operation-doctor-unblocks-dead-mount.md)
- [Bring-up failed with the limit on open files that the manual called sufficient](bugs/operation-documented-descriptor-limit.md)
- [`mayfly down` just after `SIGKILL` of all processes left the mounts and files](bugs/operation-down-after-kill-leaves-files.md)
- [With `--min-nodes`, rebooted nodes form a second store if the running marker is erased too](bugs/operation-erased-marker-allows-second-store.md)
- [Workers on a node of the job without a daemon wrote to its local disk](bugs/operation-excluded-node-exposes-local-disk.md)
- [The silence timeout ended a job whose workers ran an execute-only program](bugs/operation-execute-only-worker-is-not-counted.md)
- [A failed restart removed the dead mount, so applications wrote to the local disk](bugs/operation-failed-restart-exposes-local-disk.md)
- [`mayfly up` that could not print its result failed, but left the store running](bugs/operation-failed-up-leaves-store.md)
- [One result above `ulimit -f` killed daemons one after another](bugs/operation-file-size-limit-kills-daemons.md)
- [With a hung `--disk-dir`, a failed bring-up returned 26 s after its deadline](bugs/operation-hung-disk-delays-failed-bring-up.md)
- [A hung file system of the logs stopped a daemon, or with one crash the whole store](bugs/operation-hung-log-stops-store.md)
- [With `--min-nodes`, a rank that hung in the ready check got healthy ranks excluded](bugs/operation-hung-rank-excludes-healthy-ranks.md)
- [With `--min-nodes`, rebooted nodes formed a second store while all running nodes were paused or cut off](bugs/operation-isolated-restarted-nodes-form-second-store.md)
- [The daemons did not know of `mayfly run` during a blocking stage-in](bugs/operation-job-unknown-during-stage-in.md)
- [A killed job with `--launcher mpi` left `/tmp/ompi.*` behind](bugs/operation-killed-open-mpi-leaves-session.md)
- [After one of two nodes lost power, the other never cleaned up at the job's cancellation](bugs/operation-last-node-never-cleans-up.md)
- [The task that blocked a mount path removed it under the job's next store](bugs/operation-late-block-task-unblocks-next-store.md)
- [`ulimit -d` just above `--memory` killed all daemons after bring-up](bugs/operation-limit-above-memory-aborts-daemons.md)
- [In a shared `--log-dir`, the daemons appended to files that another user had planted](bugs/operation-log-of-another-user.md)
- [Bring-up failed on a login host that could not create the nodes' `--mount`](bugs/operation-login-host-cannot-create-mount.md)
- [One job's teardown on a login host exposed the local disk to another job with the same `--mount`](bugs/operation-login-jobs-share-blocked-path.md)
- [`--min-nodes` did not exclude a dead Slurm node with a user's `--exclude` or with MPI](bugs/operation-min-nodes-retry-has-gaps.md)
- [A node that was paused during restarts never learned of them](bugs/operation-missed-restart.md)
- [With `--launcher mpi` under Slurm, the daemons' step blocked the job's own `srun`](bugs/operation-mpi-step-blocks-workers.md)
- [With the mpi launcher, one host's crash deleted the whole store](bugs/operation-mpirun-abort-ends-store.md)
- [A script that lowered `SLURM_JOB_NUM_NODES` started tasks on an unguarded host](bugs/operation-node-count-variable-disables-host-check.md)
- [With `--launcher mpi` under Slurm's `proctrack/cgroup`, one node's death ended all daemons](bugs/operation-node-death-ends-mpi-step.md)
- [A `mayfly run` whose store had ended tore down the next job's store](bugs/operation-old-run-tears-down-next-store.md)
- [Open descriptors pushed a daemon's resident memory beyond `--memory`](bugs/operation-open-descriptors-exceed-memory.md)
- [Under Slurm's `OverTimeLimit`, a short archive fault after the soft limit discarded the results](bugs/operation-over-time-limit.md)
- [With `OMPI_MCA_plm=^rsh`, a cancellation ended the daemons at once](bugs/operation-plm-setting-disables-held-step.md)
- [Workers that reached `ulimit -u` made all daemons abort](bugs/operation-process-limit-aborts-daemons.md)
- [One node's reboot, or the death of `srun`, made Slurm kill the daemons of all nodes](bugs/operation-reboot-makes-srun-kill-all-daemons.md)
- [Workers on a node that had rebooted wrote to its local disk](bugs/operation-rebooted-node-exposes-local-disk.md)
- [Small files after deleted large ones aborted daemons under an accepted `ulimit -d` or `-v`](bugs/operation-released-pages-exceed-address-limit.md)
- [After `mayfly down` on another node, COMMAND went on and wrote to the local disk](bugs/operation-remote-down-not-noticed.md)
- [`mayfly down` left a daemon that had been replaced on another host](bugs/operation-replaced-daemon-outlives-store.md)
- [A reset control connection was taken for the exit of a daemon](bugs/operation-reset-taken-for-exit.md)
- [After a restart of the batch host's node, `srun` in a store directory failed on all other nodes](bugs/operation-restart-breaks-srun.md)
- [With `--min-nodes`, rebooted nodes formed a second, empty store](bugs/operation-restarted-nodes-form-second-store.md)
- [A restart of rank 0 failed if its peers were silent for its first second](bugs/operation-restarted-rank-0-searches-once.md)
- [`$MAYFLY_ROOT` was a directory of the local disk on some hosts, and the job succeeded](bugs/operation-root-is-local-directory.md)
- [`mayfly run` skipped the stage-out of a healthy store after node restarts, and tore it down](bugs/operation-run-forgets-restarted-nodes.md)
- [After `mayfly down` had made COMMAND fail, `run` needed 35 s and reported a failed stage-out](bugs/operation-run-misses-teardown-that-ends-command.md)
- [`mayfly run` and `down` exited with 0 although a paused node kept its daemon, mount and data](bugs/operation-run-succeeds-without-teardown.md)
- [The daemons ended a job whose launching host was silent for `--silence-timeout` while its workers computed](bugs/operation-silent-host-ends-computing-job.md)
- [Two jobs that started at once with one `--mount` wrote into one store](bugs/operation-simultaneous-jobs-share-mount.md)
- [Six uses of Slurm that the manual describes failed](bugs/operation-slurm-commands-of-the-manual.md)
- [A step with over 1,000 arguments lost exported functions, and did not find a program in its directory](bugs/operation-srun-long-command-loses-environment.md)
- [Tasks that `srun` should start in the store ran in `/tmp`, and the job succeeded](bugs/operation-srun-tasks-run-in-tmp.md)
- [A step with a closed standard stream or a reset `PATH` failed in the wrapper of `srun`](bugs/operation-srun-wrapper-fails-healthy-steps.md)
- [Bring-up refused `ulimit -v` and `-d` under which the job had worked](bugs/operation-stack-limit-refuses-working-job.md)
- [A step that outlives the store is not checked for lost nodes, and runs no epilog](bugs/operation-step-outlives-its-epilog.md)
- [A step that had lost a node exited with 0, so the job succeeded without that node's results](bugs/operation-step-that-lost-a-node-succeeds.md)
- [After a node's death, a repeated `srun` and a second store never started](bugs/operation-steps-after-node-loss.md)
- [With `vm.overcommit_memory=2`, plain writes aborted the daemons](bugs/operation-strict-overcommit-aborts-daemons.md)
- [The check of the mount ended a job that COMMAND had submitted](bugs/operation-submitted-job-is-refused.md)
- [A job that COMMAND submitted used the first job's store](bugs/operation-submitted-job-takes-store.md)
- [A worker on a rebooted node wrote to the local disk if `--mount` was a symlink](bugs/operation-symlinked-mount-defeats-check.md)
- [Teardown left a dead mount if `--mount` was a link to another file system](bugs/operation-symlinked-mount-stays.md)
- [Teardown deleted logs that were in `--state-dir` before the store](bugs/operation-teardown-deletes-earlier-logs.md)
- [After `SIGTERM` to `mayfly run`, the teardown killed a batch script that had `MAYFLY_ROOT` in its environment](bugs/operation-teardown-kills-batch-script.md)
- [With a controlling terminal, `SIGTERM` to `mayfly run` did not reach COMMAND's workers](bugs/operation-terminal-job-keeps-workers.md)
- [After `SIGTERM` to one supervisor, its applications wrote to the local disk](bugs/operation-terminated-node-exposes-local-disk.md)
- [A bring-up that failed because of the umask left its state directory](bugs/operation-umask-leaves-state-directory.md)
- [A worker without the preload library writes to the local disk of a host on which no process of Mayfly runs](bugs/operation-unguarded-host-exposes-local-disk.md)
- [A daemon of a newer build joined a running store of an older one, and could not serve](bugs/operation-upgraded-daemon-joins-old-store.md)
- [A warning signal other than `SIGUSR1` or `SIGUSR2` killed the daemons of all nodes](bugs/operation-warning-signal-kills-daemons.md)

### S3

- [An aborted upload appears later, and replaces a newer PUT](bugs/s3-aborted-upload-is-published.md)
- [A damaged file of size 0 downloads as an empty object](bugs/s3-damaged-empty-file-downloads.md)
- [A GET just after a writer's close returns two versions](bugs/s3-download-after-close-mixes-versions.md)
- [A GET mixed two versions of a file that once had a killed writer](bugs/s3-download-is-torn-after-killed-writer.md)
- [With --write-behind, a GET on the writer's node lacks writes that have returned](bugs/s3-download-misses-deferred-writes.md)
- [A GET returns two versions if the writer's node has an idle descriptor of the file](bugs/s3-download-mixes-versions-of-open-file.md)
- [`s3-env --rank R` printed the loopback address of another host](bugs/s3-env-prints-foreign-loopback.md)
- [A GET that races with a close changes the ETag of an unchanged file](bugs/s3-etag-changes-at-close.md)
- [An ETag was final before a write to several chunks had ended](bugs/s3-etag-is-final-during-write.md)
- [An empty bucket whose directory was once a marker cannot be deleted](bugs/s3-former-marker-bucket-stays.md)
- [A PUT or DELETE of another hard link breaks a download](bugs/s3-hard-link-breaks-download.md)
- [The death of an idle writer cut a download off](bugs/s3-idle-writer-death-cuts-download.md)
- [S3 reads a file of mode 000, and changes a read-only directory](bugs/s3-ignores-mode-bits.md)
- [After one of two nodes dies, a GET mixes two versions and changed data keeps its ETag](bugs/s3-last-node-serves-mixed-download.md)
- [One listing of long keys takes a daemon above --memory](bugs/s3-listing-exceeds-memory.md)
- [A listed path of 3,013 bytes of non-ASCII text cannot be read](bugs/s3-long-path-is-unreadable.md)
- [An acknowledged directory marker is removed by a concurrent PUT or DeleteBucket](bugs/s3-marker-is-removed-as-empty.md)
- [Opening an object for writing dropped its ETag and metadata, although nothing was written](bugs/s3-open-drops-metadata.md)
- [A PUT that just preceded the move of its directory got 503, and its file stayed](bugs/s3-put-before-move-gets-error.md)
- [A PUT gets 500 while its parent's marker is deleted](bugs/s3-put-beside-deletion-gives-500.md)
- [A PUT on a healthy node got 503 when another node failed](bugs/s3-put-during-failover-gets-error.md)
- [An acknowledged PUT appears under another key](bugs/s3-put-lands-in-moved-directory.md)
- [After a PUT has replaced one of two hard links, the other still has link count 2](bugs/s3-put-leaves-stale-link-count.md)
- [A PUT replaces a newer file in a directory that has been moved](bugs/s3-put-replaces-file-in-moved-directory.md)
- [A completion gets 200 for parts that are not in the object](bugs/s3-repeated-completion-ignores-parts.md)
- [A completion that is repeated after its directory has moved gets 200, and the key does not exist](bugs/s3-repeated-completion-lacks-key.md)
- [S3 requests remove symlinks, FIFOs and directories that are no objects](bugs/s3-requests-remove-other-entries.md)
- [GETs that wait for an overlapped stage-in block all transfers of their node](bugs/s3-slow-import-blocks-requests.md)
- [A client that pauses in an XML body blocks its node's listings](bugs/s3-stalled-body-blocks-listings.md)
- [A PUT or DELETE with an unsupported condition or a Content-Range destroys the object](bugs/s3-unsupported-conditions-are-ignored.md)
- [One upload is published twice, and the second time replaces a newer PUT](bugs/s3-upload-is-published-twice.md)

### Staging

- [An absolute symlink through the store's mount dangled after the job](bugs/staging-absolute-symlink-dangles.md)
- [Two stage-outs with different spellings of one directory lost a result](bugs/staging-aliased-destinations-lose-file.md)
- [A hung archive client on the coordinator stopped a stage-out that other nodes could finish](bugs/staging-archive-hangs-on-coordinator.md)
- [Some hangs of one node's archive client stopped a stage-out or a commit](bugs/staging-archive-hangs-on-drain-leader.md)
- [One node's hung archive client cost most results](bugs/staging-archive-hangs-on-one-node.md)
- [An interrupted stage-in deleted files that the job wrote after its exit](bugs/staging-cancelled-stage-in-deletes-file.md)
- [An archive that ignores case merged two results](bugs/staging-case-insensitive-archive-merges-files.md)
- [`sha256sum -c` passed after exit code 122 or 123](bugs/staging-checksum-list-hides-failures.md)
- [A job's checksum list lacked what COMMAND had staged out and removed](bugs/staging-checksum-list-lacks-command-result.md)
- [An archive error that only `close` reports was ignored](bugs/staging-close-error-is-ignored.md)
- [`mayfly stage-out` replaced the job's log](bugs/staging-command-replaces-job-log.md)
- [A local mount that the archive covers on other nodes was taken for the archive](bugs/staging-covered-mount-is-taken-for-archive.md)
- [After a daemon's crash, write-protected archive directories stayed writable](bugs/staging-crash-leaves-directory-writable.md)
- [`recover` brings back deleted files that a dead node had saved](bugs/staging-dead-node-keeps-deleted-files.md)
- [A restart left out an input whose writer had died](bugs/staging-dead-writer-drops-staged-in-file.md)
- [A dead node's precopies of deleted files outlast the next commit](bugs/staging-deleted-precopies-outlast-commit.md)
- [Files counted as durable although the entry of a directory above them was never synced](bugs/staging-directory-entries-not-synced.md)
- [The copy of a committed file within the archive ignored `--archive-bandwidth`](bugs/staging-duplicate-ignores-bandwidth.md)
- [Emptying the archive directory stops all saving](bugs/staging-emptied-archive-stops-all-saving.md)
- [Results in a directory that has stayed empty are never precopied](bugs/staging-empty-directory-is-never-saved.md)
- [An empty log fails a job that has a pool or a pipeline](bugs/staging-empty-log-fails-job.md)
- [A new, excluded input file made a restart bring back removed files](bugs/staging-excluded-input-restores-deleted-checkpoint-file.md)
- [A directory rename that took effect but returned an error made recovery drop all results](bugs/staging-failed-rename-drops-recovery.md)
- [One failed `msync` made teardown discard the whole file](bugs/staging-failed-writeback-discards-file.md)
- [Stage-in stored zeros where `SEEK_DATA` was wrong](bugs/staging-false-holes.md)
- [`--files-from` selected other paths than rsync](bugs/staging-file-list-differs-from-rsync.md)
- [A report carries a finished job that left an empty directory in its checkpoint](bugs/staging-finished-job-with-empty-directory-is-carried.md)
- [A commit before the leader's first pass named a pass that does not exist](bugs/staging-first-pass-is-not-committed.md)
- [Stage-out changes the mode of an existing sticky directory that the user cannot mark with the setuid bit](bugs/staging-foreign-sticky-directory-changes-mode.md)
- [Recovery failed in an archive that its own uncommitted files filled](bugs/staging-full-archive-blocks-recovery.md)
- [A resumed job's report lacked the results of an attempt that had ended in a full archive](bugs/staging-full-archive-drops-results-from-report.md)
- [A retry with a full `$TMPDIR` forgot earlier failures](bugs/staging-full-tmpdir-forgets-failures.md)
- [With a full `$TMPDIR`, a failed stage-out named no file](bugs/staging-full-tmpdir-hides-failures.md)
- [A node on which only data writes or `fsync` hang stops a stage-out or a commit](bugs/staging-hung-fsync-is-awaited.md)
- [The failures of an overlapped stage-in were appended to the report without `fsync`](bugs/staging-import-failures-are-not-synced.md)
- [An overlapped stage-in failed if the daemon of `mayfly run` was cut off](bugs/staging-import-fails-with-isolated-daemon.md)
- [Overlapped stage-in brought back data that `fallocate` had erased](bugs/staging-import-refills-punched-hole.md)
- [A job that staged one directory in and out, with its report in there, never verified](bugs/staging-in-place-report-never-verifies.md)
- [A result that is known to be possibly incomplete is `ok` and verifies](bugs/staging-incomplete-result-verifies.md)
- [An idle resumed job read the archive without end, beyond `--archive-bandwidth`](bugs/staging-input-comparison-ignores-bandwidth.md)
- [One node without the input's mount gave COMMAND an empty input](bugs/staging-input-mount-is-missing.md)
- [Reads of the input keep results and checkpoints from being saved](bugs/staging-input-reads-starve-drain.md)
- [A relative input symlink that left the staged tree dangled](bugs/staging-input-symlink-leaves-tree.md)
- [`SIGINT` during the final stage-out named none of the discarded files](bugs/staging-interruption-names-no-file.md)
- [A kill left the temporary files of a report and a checksum list for good](bugs/staging-kill-leaves-temporary-reports.md)
- [A stage-in that had been killed replaced a file that was written afterwards](bugs/staging-killed-stage-in-replaces-file.md)
- [All results went to the local disk of a launching host that lacked the archive's mount](bugs/staging-launching-host-lacks-mount.md)
- [A login host without the archive's mount restored nothing, and the job replaced its checkpoint](bugs/staging-login-host-resets-checkpoint.md)
- [A mount below `ARCHIVE_DIR` that one node lacked cost input and results](bugs/staging-mount-below-directory-is-missing.md)
- [An empty directory that was moved out of the results could return in a recovery](bugs/staging-moved-directory-returns.md)
- [Non-ASCII names failed in a full or unwritable directory](bugs/staging-name-probe-needs-write-access.md)
- [An archive that normalizes Unicode merged files](bugs/staging-normalization-collisions.md)
- [Recovery of an earlier release's journal dropped the warning for a killed writer's file](bugs/staging-old-journal-loses-warning.md)
- [A job could exit with 143 after `SIGTERM` to the supervisor of one node](bugs/staging-one-signalled-node-fails-job.md)
- [`recover` brings back deleted files that a dead node had saved, while some result is open again](bugs/staging-open-result-keeps-deleted-files.md)
- [An archive that ignores case merged files of two stage-outs, of a checkpoint, or in a recovery](bugs/staging-other-case-collisions.md)
- [An archive outage of 15 minutes discarded the only copy](bugs/staging-outage-discards-results.md)
- [A job's outdated precopies filled the quota, and its result was given up](bugs/staging-outdated-precopies-fill-archive.md)
- [The first user's `.mayfly-partial` kept other users from saving partial files](bugs/staging-partial-directory-of-other-user.md)
- [A pause leaves "a writer died" on an intact shared file](bugs/staging-pause-leaves-dead-writer-warning.md)
- [A stage-out published a file without the part of a paused writer](bugs/staging-paused-writer-is-left-out.md)
- [A precopied symlink gets a wrong target when its directory is renamed](bugs/staging-precopied-symlink-has-wrong-target.md)
- [Under a bandwidth limit, reading a large file back is taken for a hung archive](bugs/staging-read-back-is-taken-for-hang.md)
- [One node's read-only archive mount cost its share of the results](bugs/staging-read-only-archive-on-one-node.md)
- [Recovery deleted the committed checkpoint through a symlink](bugs/staging-recovery-deletes-through-symlink.md)
- [A recovery kept the mode and mtime of an older file with equal contents](bugs/staging-recovery-keeps-old-mode.md)
- [A restart or recovery replaced the job's log with a precopy](bugs/staging-recovery-replaces-job-log.md)
- [A recovery publishes removed directories of a dead node](bugs/staging-recovery-restores-removed-directories.md)
- [`recover --replace` put a stale precopy over the version that the final stage-out had published](bugs/staging-recovery-reverts-published-result.md)
- [A staging command that failed early left the previous night's report](bugs/staging-refused-command-keeps-old-report.md)
- [A removed read-only result directory fails every restart and recovery](bugs/staging-removed-read-only-directory-blocks-recovery.md)
- [A directory that was renamed during a stage-out ended it without the second walk](bugs/staging-renamed-directory-is-not-walked-again.md)
- [Repeating a stage-in in a nearly full store failed, and removed complete files](bugs/staging-repeated-stage-in-fills-store.md)
- [A stage-in that was repeated after an interruption exited with 0 and lacked files](bugs/staging-repeated-stage-in-loses-files.md)
- [`recover`, and then the `--replace` that it advised, put an older job's result over the newer one](bugs/staging-replace-restores-older-job.md)
- [A result that was replaced during its copy lost its earlier precopy](bugs/staging-replaced-result-loses-precopy.md)
- [A resumed job's report carries the lines of a failed job with another checkpoint](bugs/staging-report-carries-unfinished-job.md)
- [A resumed job's report carried the lines of an unrelated job](bugs/staging-report-carries-unrelated-job.md)
- [The merge of a report is quadratic in the number of results](bugs/staging-report-merge-is-quadratic.md)
- [A resumed job's report omits results that COMMAND staged out and removed](bugs/staging-report-omits-staged-out-and-removed-files.md)
- [The report or the checksum list replaced a result with the same path](bugs/staging-report-replaces-result.md)
- [The final stage-out replaced the checkpoint of its own job](bugs/staging-result-replaces-checkpoint.md)
- [A node that resumes after a stage-out can change a directory's mtime or mode](bugs/staging-resumed-node-changes-directory.md)
- [A `fence-*` directory remained in a checkpoint after an eviction](bugs/staging-resumed-writer-leaves-fence.md)
- [A retry removed the warning that a result's earlier contents were moved](bugs/staging-retry-drops-append-warning.md)
- [`--retry` with a filter dropped the failed lines of what it skipped](bugs/staging-retry-drops-filtered-failures.md)
- [`--retry` of an interrupted `--files-from` copied the whole tree](bugs/staging-retry-ignores-file-list.md)
- [Two unpublished directories with one name blocked every restart](bugs/staging-reused-directory-name-blocks-restart.md)
- [A second restart forgot a committed result that a recovery had set aside for its case](bugs/staging-second-restart-forgets-case-collision.md)
- [A COMMAND that exited with 0 after `SIGTERM` gave exit code 0 and a report that did not verify](bugs/staging-signalled-job-exits-with-0.md)
- [A slow archive took all of the job's time, and `--fallback-dir` received nothing](bugs/staging-slow-archive-skips-fallback.md)
- [A slow `fsync` was taken for a hung archive](bugs/staging-slow-fsync-is-taken-for-hang.md)
- [A stage-in silently left out a file that was an ancestor's output](bugs/staging-stage-in-drops-ancestor-output.md)
- [Stage-in changed the other hard links of a file that it replaced](bugs/staging-stage-in-overwrites-hard-links.md)
- [On NFS, a stage-in could read a stale directory](bugs/staging-stage-in-reads-stale-nfs-directory.md)
- [A stage-in brought back files that the checkpoint had removed](bugs/staging-stage-in-restores-deleted-checkpoint-file.md)
- [A repeated stage-in truncated files that were open](bugs/staging-stage-in-truncates-open-file.md)
- [Hedging turned a slow archive into `EIO`](bugs/staging-hedge-cancels-slow-read.md)
- [Precopies kept an import from reading through another node](bugs/staging-precopies-prevent-hedging.md)
- [A stage-in waited for a node whose archive calls hung](bugs/staging-stage-in-waits-for-hung-node.md)
- [A stage-out replaced the only copy of input that had not arrived](bugs/staging-stage-out-destroys-unarrived-input.md)
- [A stage-out silently skipped an input that had been given the name of the log](bugs/staging-renamed-input-is-skipped-as-log.md)
- [A stage-out in place replaced the job's own log](bugs/staging-stage-out-replaces-job-log.md)
- [A stage-out in place replaced a log behind a FIFO or an inherited descriptor](bugs/staging-stage-out-replaces-log-behind-fifo.md)
- [A stage-out in place replaced a log that `tee` or the batch script wrote](bugs/staging-stage-out-replaces-piped-log.md)
- [Stage-out changed the mode of some existing sticky directories](bugs/staging-sticky-directory-changes-mode.md)
- [The job's summary was appended to a checkpoint file with the same path](bugs/staging-summary-corrupts-checkpoint-file.md)
- [The survivor of two nodes could not read input that had not arrived](bugs/staging-survivor-cannot-read-input.md)
- [The survivor of two nodes could not stage out after the death of a coordinator](bugs/staging-survivor-keeps-orphaned-copies.md)
- [The last node refused a stage-out into the input's directory](bugs/staging-survivor-refuses-stage-out-beside-input.md)
- [On a first start, an input symlink to the checkpoint leads to the archive](bugs/staging-symlink-bypasses-checkpoint.md)
- [A symlink into a stage-in with patterns leads to the archive](bugs/staging-symlink-into-filtered-input.md)
- [An unreadable result counted as overwritten by one in another case](bugs/staging-unreadable-result-counts-as-conflict.md)
- [`recover` brings back what a dead node had saved, while some result is open or cannot be saved](bugs/staging-unsaved-result-keeps-deleted-files.md)
- [A virtual dataset that names the mount reads as zeros in the archive](bugs/staging-virtual-dataset-names-mount.md)
- [A rewrite within a second counted as unchanged on archives with whole seconds](bugs/staging-whole-second-ctimes.md)
- [An NFS export that is withdrawn for 20 s makes the final stage-out give up all files](bugs/staging-withdrawn-export-discards-results.md)

### Tests

- [The daemons of all fault tests shared one application's processor time](bugs/tests-fault-daemons-share-one-session.md)
- [Concurrent cluster tests fill the disk](bugs/tests-fill-the-disk.md)
- [Tests that fork fail on one worker of a run, now and then](bugs/tests-forked-children-exit-with-1.md)
- [A test's guest hangs at boot, now and then](bugs/tests-guest-hangs-at-boot.md)
- [A guest's boot stalls under QEMU 10 too](bugs/tests-guest-stalls-with-qemu-10.md)
- [A test waited for ever for a daemon's thread to stop](bugs/tests-pause-waits-for-own-mount.md)
- [A fixture started daemons under the preload library, which failed with ThreadSanitizer](bugs/tests-preloaded-daemons-under-tsan.md)
- [Some seeds of `SeededCheckpointTest` miss its bound on the last generation](bugs/tests-seeded-checkpoint-misses-commit-rate.md)
- [The simulator took the orphan of a silently dead closer for a leak](bugs/tests-simulator-misses-dead-closer.md)
- [The full test run fails because its own steps starve each other](bugs/tests-starved-by-builds.md)

## Decisions and checks

- [What counts as an acknowledgement](acknowledgement.md)
- [Benchmarks of what applications call](application-benchmarks.md)
- [Application compatibility](application-compatibility.md)
- [Archive faults at the end of a job](archive-faults.md)
- [Modes, groups and ACLs in the archive](archive-permissions.md)
- [Sharing the archive: limits and priorities](archive-throttle.md)
- [How long the final stage-out waits by default](archive-wait.md)
- [Faulting the arena's pages in ahead of need](arena-population.md)
- [Avoiding a slow node, and repeating late reads](avoiding-slow-nodes.md)
- [Baseline](baseline.md)
- [The batch host is one more node](batch-host.md)
- [The design of mayfly-bench](benchmark-design.md)
- [The night that does not fit in RAM](beyond-memory.md)
- [Writes to a full retired primary whose backup is full too](blocked-handover.md)
- [Bring-up, control and teardown](bring-up-and-teardown.md)
- [The caveats, compared with NFS and Lustre](caveats.md)
- [Eighth review of changed tests](changed-tests-eighth-review.md)
- [Fifth review of changed tests](changed-tests-fifth-review.md)
- [Fourth review of changed tests](changed-tests-fourth-review.md)
- [Ninth review of changed tests](changed-tests-ninth-review.md)
- [A review of changed tests](changed-tests-review.md)
- [Second review of changed tests](changed-tests-second-review.md)
- [Seventh review of changed tests](changed-tests-seventh-review.md)
- [Sixth review of changed tests](changed-tests-sixth-review.md)
- [Third review of changed tests](changed-tests-third-review.md)
- [Listing a small directory that is spread over all shards](cheap-listings.md)
- [The allowances of the simulator's checker](checker-allowances.md)
- [Checkpoints infer nothing](checkpoint-contract.md)
- [Checkpoints are cut at the marker's own call](checkpoint-cuts.md)
- [Stage-ins that enclose a checkpoint](checkpoint-inputs.md)
- [The leader's work for each file of a checkpoint](checkpoint-leader-load.md)
- [Checkpoints: which state, and how to commit it](checkpoints.md)
- [Memory that clients hold](client-memory.md)
- [The space of deleted small files](compaction.md)
- [The concurrent differential test, the caveats, and a review of changed tests](concurrent-differential-test.md)
- [Writes without an inspection](conditional-writes.md)
- [Comparing copies during a migration](copy-snapshots.md)
- [What the bug fixes since 505736a cost](cost-of-bug-fixes.md)
- [What the fixes of wrong answers cost](cost-of-correctness.md)
- [What the fixes of losses and evictions cost the applications](cost-of-the-fixes.md)
- [What the checkpoint contract, the mount's fixes and failure domains cost the main job](cost-of-true-instants-and-sync-rounds.md)
- [The slowdown of creates since cd7a033](create-rate.md)
- [One checkpoint for 16,384 processes](create-storm.md)
- [The data path: threads, polling and what did not help](data-path.md)
- [The lifetime of a declaration](declaration-lifetime.md)
- [Links that pass heartbeats but not data](degraded-links.md)
- [Shared locks under a delegation](delegated-locks.md)
- [Bypassing the page cache before Linux 6.6](direct-descriptors.md)
- [Creates and unlinks under the kernel's directory lock](directory-locks.md)
- [The times of a directory](directory-times.md)
- [Input that gives up its copies (a design, not built)](evictable-input.md)
- [The example checks its outputs](example-pipeline.md)
- [The cost of a call: the event loop, the executor's owner and allocation](executor-ownership.md)
- [Assumptions about Slurm, Open MPI, FUSE and S3](external-assumptions.md)
- [Failed disks](failed-disks.md)
- [The stall of a failover](failover-stall.md)
- [Failure domains](failure-domains.md)
- [Pruning the fallback copy of a full node](fallback-pruning.md)
- [Flow control](flow-control.md)
- [One TCP receive window for a node](receive-window.md)
- [FUSE: kernel caches, mapped pages and the mount's lifetime](fuse-caching.md)
- [Following a growing file, `fallocate`, and damaged files](growing-files.md)
- [Hard links, FIFOs and sockets](hard-links.md)
- [Prefetching during an import](import-prefetch.md)
- [Input symlinks that leave the staged tree](input-symlinks.md)
- [Installation and static linking](installation.md)
- [Killing whole jobs at seeded moments](interrupted-jobs.md)
- [Signals to a job](job-signals.md)
- [The kernel's size of an open file](kernel-size.md)
- [Files whose writer died before closing them](killed-writers.md)
- [Checkpoints of millions of entries](large-checkpoints.md)
- [Calls on the last node](last-node.md)
- [The death of the launching host](launcher-loss.md)
- [Keeping 1,000 nodes from overloading their leader](leader-overload.md)
- [What became of the testers' leads](leads.md)
- [Lending receive buffers to clients](lent-reads.md)
- [Placing data on its writer's node, and reading from backups](local-placement.md)
- [Many waiters for one lock](lock-queues.md)
- [Locks and unlinked files of a silent node](lock-revocation.md)
- [The main job on 256 machines](main-job-on-256-machines.md)
- [Mapped slabs](mapping-readahead.md)
- [Membership](membership.md)
- [Keeping resident memory under `--memory`](memory-budget.md)
- [Where a merge gets its base](merge-bases.md)
- [Metadata protocol: holders, rename and locks](metadata-protocol.md)
- [Continuing without bad nodes](min-nodes.md)
- [Paths in the mirror](mirrored-paths.md)
- [When a node's kernel is current](mount-catch-up.md)
- [A leader without the archive's mount](mount-handover.md)
- [The mount's wrong answers](mount-wrong-answers.md)
- [Namespace calls on many nodes](namespace-round-trips.md)
- [NFS client caches and leases](nfs-caches.md)
- [An independent check of a night's results](night-check.md)
- [The node's block cache and readahead](node-cache.md)
- [The roofline of one daemon](node-roofline.md)
- [Status, the job summary and the node check](operation.md)
- [Launchers other than srun and Open MPI](other-launchers.md)
- [Workers that exceed the job's memory](out-of-memory.md)
- [Overlapped stage-in: pending records at the primaries](overlapped-stage-in.md)
- [Overlapped stage-out: precopies in one hidden directory](overlapped-stage-out.md)
- [Measuring the kernel's cache instead of predicting it](page-cache-correction.md)
- [Keeping the padding of cached pages out of `read`](page-padding.md)
- [Refreshing mapped pages in place](page-refresh.md)
- [An independent check of the promises under partial failures](partial-failure-check.md)
- [Results that may be incomplete](partial-results.md)
- [Partitions: a daemon's client and server on two cores](partitions.md)
- [Several pieces of a long write in flight](pipelined-writes.md)
- [Placement](placement.md)
- [Predicting reads](prefetching.md)
- [The preload library must not break programs](preload-compatibility.md)
- [Descriptors of the preload library](preload-descriptors.md)
- [Checking the promises on real daemons](promise-check.md)
- [What the faster read and write paths gained, step by step](read-and-write-path-gains.md)
- [Which failed reads the simulator accepts](read-error-allowance.md)
- [Names of predicted files on the read mount](read-mount-name-prefetch.md)
- [The library's opens on the read mount](read-mount-opens.md)
- [The read mount](read-mount.md)
- [A first open and read in one round trip](reader-grants.md)
- [Real descriptors, and shared memory only for reads](real-descriptors.md)
- [Capacity and rebalancing](rebalancing.md)
- [Precopies that survive the job](recoverable-precopies.md)
- [Readers of a hot file as relays](relay-reads.md)
- [Assertions in release builds](release-assertions.md)
- [Bytes that are fetched more than once](repeated-fetches.md)
- [Replication](replication.md)
- [A share of the disks and links for re-protection](reprotection-share.md)
- [Work for each node, not for each process](request-coalescing.md)
- [Restoring the results of earlier attempts](restored-results.md)
- [Round trips of create, write, close, truncate, rename and unlink](round-trips-of-mutations.md)
- [Objects as files](s3-objects.md)
- [The S3 server](s3-server.md)
- [Separate machines](separate-machines.md)
- [Many processes that write one file](shared-file-storm.md)
- [The shared-memory client](shared-memory-client.md)
- [Programs that use a mapping as shared memory](shared-memory-files.md)
- [Writes through shared memory](shared-memory-writes.md)
- [The whole-cluster simulator](simulator.md)
- [A slow node is retired, and only a failed path evicts](slow-nodes.md)
- [Eight million small files](small-files.md)
- [The stage-out on many nodes](stage-out-at-scale.md)
- [Staging sparse files](sparse-staging.md)
- [Staging in `mayfly status`](staging-status.md)
- [Idle nodes take over staging work](staging-takeover.md)
- [Tests that failed if a process stalled](stalled-tests.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Staging: a tree of calls with revocation](staging.md)
- [Daemons without processor time](starved-daemons.md)
- [What a node keeps for each of 1,000 peers](state-for-each-peer.md)
- [The RAM and SSD tiers](storage-tiers.md)
- [Memory under strict overcommit](strict-overcommit.md)
- [Several SSDs on one node](striped-disks.md)
- [Updating other nodes' pages at every sync](sync-rounds.md)
- [Tasks that start in the store](task-directories.md)
- [The time that a full node takes to exit](teardown-time.md)
- [Keeping test hooks out of the packages](test-hooks.md)
- [Scheduling the test run](test-scheduling.md)
- [Threading](threading.md)
- [Reports of jobs that did not finish](truthful-reports.md)
- [An unoptimized GCC build in the tests](unoptimized-build.md)
- [Ctimes in whole seconds](whole-second-ctimes.md)
- [Write-behind](write-behind.md)
