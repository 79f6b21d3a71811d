# A review of changed tests

This covers the changes to existing tests, fixtures and checkers from d58b70c to 2641e72, and some earlier ones.
The review is independent of the changes. Its verdicts are model-labelled and from reading only: nothing was built
or run. "Justified" means by documented behaviour.

## Weaker without justification

Each of these has a legitimate cause, but accepts more than [the documentation](../docs/failures.md) allows.
All five were [narrowed](checker-allowances.md) afterwards, which exposed defects that reading had not.

| Change | Commit | What now passes | Remedy |
|---|---|---|---|
| `may_be_held_during`, `LockCheckTest` | ce396b8 | `EAGAIN` from the lock of a silent node, however long ago its grace period ended. The test asserts the rejection only for a dead holder | Reject it after the grace period, unless the holder has rejoined |
| `may_be_revoked` | ce396b8 | `EIO` in a whole session after an eviction and any earlier link, rename or unlink of the locked file. Only a shared `flock` lock ends with its file, and a revocation needs the grace period | Require that lock type and a removal, or the grace period |
| `has_met_read_only_store` | ce396b8, 1775bda | `EIO` for a mutation that starts long after the store became read-only. It must get `EROFS` | Require a start before that time, except for `close` |
| `restart_users_of_orphans` | ce396b8 | An orphan that outlasts a reported exit: every crashed node is restarted before the check for leaks | Restart only nodes that crashed silently |
| `is_space_limited` after a full-disk fault, or with fewer than two unretired members | 88b4086 | `ENOSPC` on every node in the whole run, even before the fault, as for write errors before. The flag also excuses an unfinished import and `EIO` for an orphan | Record when the condition begins and ends |

## The others

| Change | Commit | Verdict |
|---|---|---|
| `test_job_batch_host`: `KillWait` of 30 s, `--grace-period 5s`, results checked after the store's end | e38a6d7 | Justified: the final stage-out now follows `SIGTERM`, and 30 s is Slurm's default. It gets 25 s instead of the default 10 s, and the timeout for leftovers rose from 30 s to 60 s |
| `test_interrupted_jobs` | 2dfedec to 2e48a5c | Stricter: no expected failure, no truncated result, and a report of both attempts |
| `test_archive_permissions` | 1bc54f7, 3002de9, 4ddc3cf | Stricter: overlapped staging too, and new cases |
| The seeded checkpoint test recovers as a restart does | 96411d2 | As strict: a refusal fails the seed. It also counts as the detection of a planted bug |
| `SimulatedArchive` orders the ctimes of all inodes | 96411d2 | Justified: ctimes come from one clock. Equal ctimes of different inodes no longer occur |
| The report's `job` field | 7c211f6 | As strict: the whole line is compared |
| `sync_rules_test`: `kAfterSync` | b6c6c52 | Justified by the warning for a death after a sync; still an exact value |
| `shared_table_test`: a larger region | c9f6e95 | As strict |
| `HandleThatLostItsLockFailsUntilUnlock`, `FailureReachesEveryLaterCallAndMarksTheFile` | ce396b8 | Justified: a revocation needs the grace period and a conflict. The assertions are unchanged |
| `PinnedLockTest` | ce396b8 | Justified likewise. The read still starts before the node knows of its eviction |
| `test_revoked_lock_fails_reads` | ce396b8 | Justified: the holder's session is fenced, so another session makes the successful read |
| `test_errors_need_a_cause`, `outcomes.py` | ce396b8 | Stricter for locks and temporary files. The fence of a node's workers is justified, and needs 8 s |
| `HandleFailsIfItsFileWasFreedDuringEviction` | ce396b8 | Justified: the lookup ends the registration that would keep the file |
| `CloseDuringPauseReleasesLockAfterwards` | ce396b8 | As strict: a reader's `close` must succeed, and the release is still checked |
| `SoleSurvivorDoesNotAbortDecidedRename` | ce396b8 | Justified: mutations in flight give `EIO` after 5 s. The listing is still checked |
| `was_unnamed_before` | ce396b8, 342089d | Stricter than d58b70c, which accepted `EIO` after any eviction. 342089d removes a false positive |
| `check_exclusion`; faults of up to 16 s | ce396b8, 1775bda | Stricter |
| `is_mutation` | ce396b8 | Stricter for a reader's flush. Justified for a writer's unlock, which publishes writes |
| `has_space_for_backup` ignores retired nodes | 88b4086 | Justified: they take no copies |
| `eviction_test` with backfills | 684d1ee | Stricter: exactly 6 evictions. This case no longer runs without backfills |
| A connection reset clears the simulated delays | 684d1ee | Justified: a new connection does not queue behind dropped frames |
| `attribute_check` | 29eca16, 4360741, 7d05fcf | Stricter: unflushed writes and versions |
| The `rsync` test | acbd7a6, 706247b | Stricter. Its `diff` skips only the new FIFO |
| `sync_check`: only a sync of the same handle counts | 2dfedec | Justified for a handle that modified nothing. Slightly broader than the store's rule, in which any modifying handle syncs |
| `test_killed_writers`, `interrupted_writes_test`, `test_lifecycle_launcher_loss` | b6c6c52, e4756c7 | Stricter |
| The rest | | As strict: renames, new cases and new workloads |

## From 505736a to 5563640

This second review is independent of the changes too, and its verdicts are model-labelled and from reading only.
It leaves out the cluster tests of staging and jobs, and all but one test in `tests/unit/staging`. It covers the
allowances that [the audit](checker-allowances.md) marks as new.

### Weaker without justification, and since restored

| Change | Commit | What passed | The test now |
|---|---|---|---|
| `may_have_freed_orphan` | 624e06a | `EIO` for any imported orphan after the grace period. The documentation and the store require an incomplete import | Records when the import ends, and requires that the grace period ended before |
| `may_precede_open` | c06b7bf | `EIO` after its node's eviction alone, for an orphan that was opened during or after an unlink. The sentence that this commit added to the documentation also requires a failure of the file's primary. Without a second unlink of the name, this passed before too | Records the primaries of each epoch, and requires that the inode's primary was replaced or evicted between the open and the error, with or without a second unlink |
| `write_new_file` in `read_repair_test` | 2bf6cf7 | A merge that restores the write before the skipped one: both had the same bytes. The second `fsync` itself is justified | Writes other bytes first |
| `SmallFilesAreChargedWhatTheAllocatorReports` | 1d01b0a | An uncharged `malloc` for each file: only the store's heap was measured | Adds the growth of glibc's heap |
| `test_reads_during_extensions` | 6f0ad48 | A rarer race: 250 extensions instead of 400, with no stated reason | Uses 400 again |

The three directed tests pass. The two narrower allowances reject none of seeds 1 to 50,000. Two of those
seeds fail other checks: in 26730 a read gives `EIO` on a node that was not evicted, and in 24189 a shard stays
waiting after its primary's restart.

### The others

| Change | Commit | Verdict |
|---|---|---|
| A failed rename is reverted if the shard of its new name is lost | 73cd71a | Justified, and documented before. It needs an unknown outcome, a lost shard and an excess crash. The reversal is not tied to the renamed file |
| Damage in the blocks of a refused write | 73cd71a | Justified: a write that gives `ENOSPC` may have stored a part, and a disk must have failed to return its bytes. A write below 15 bytes still needs only some damage |
| `EIO` for a writer's unlock on the last node | 73cd71a | Stricter than 505736a, which accepted it for every mutation. The exception is documented |
| Timeouts of a slow import | 298807b, 624e06a | Stricter than 505736a, which accepted them in all seeds without faults. The exception is documented, and needs the whole I/O timeout |
| `has_local_lock_ended` | 65c7f8b | Justified: such a lock has no grace period. The fence is still checked |
| The narrowed allowances, `check_unclosed_writes`, `wait_for_stable_view`, fatal invariants, the required coverage points | 73cd71a, 298807b, dad9b41, ebf64a8, 2bf6cf7 | Stricter |
| New faults and workloads in the simulator | 73cd71a, dc03710, dad9b41 | Stricter. Each seed now draws another scenario, but no fault is gone and the seed counts are the same |
| `DirectoryMovesFormNoCycle`; `pending_moves_ignored` replaces `directory_renames_not_serialized` | 3e7d042 | As strict: `OppositeMovesFormNoCycle` has the same steps and values, and the sweep must find the new bug within the same 20,000 seeds |
| The two tests of the rename queue are removed | 3e7d042 | Justified: the queue is gone, and no order was promised. 16,384 concurrent moves and a ring of 100 must now finish |
| `SeeksInBothDirections`: an invented offset gives `EINVAL`, not an empty listing | 873c89a | As strict: an exact, documented value, and a new case |
| `test_old_kernels` | 552e72f, 2556c85 | Stricter: every earlier selection remains, and the six new ones name existing tests |
| `page_cache_test`, `mapped_pages_test`, `served_pages_test`, `FakeKernel` | 552e72f | Stricter: new cases, and a patch raises the size as in Linux |
| `concurrent_history.py` | 552e72f | Stricter: a `read` on a writing node may no longer return padding |
| The membership tests and their fixture | 11aabc9, 6924585, fe2e41b | Stricter: new cases, and at most one eviction of a starved node |
| The promise checker's `outcomes.py`, `exclusion.py` and `registers.py`; the expected kinds | 4a4f15a | As strict for the earlier kinds, whose fence has the same interval. The new kinds occur only in new mixes |
| A larger image for a test disk | 4a4f15a | Stricter: with the small one, the node had half of the others' capacity before its disk filled |
| `ResultThatIsAlwaysBeingAppendedToIsPublishedUpToItsLastClose` | d1bd97a | Justified: a result is closed only once its last descriptor is gone. The assertions are unchanged, and a new test requires that the former steps publish nothing. The release always follows the next append here |
| `FlushedOverwriteBetweenTwoSoleSurvivalsChangesTheSyncCount` | dad9b41 | As strict: it still detects its planted bug |
| `sync_rules_test`: `kNone` after a polled flush | dad9b41 | Justified: a flush now counts as a close for 200 ms. New cases cover `fsync` and duplicate descriptors |
| `test_request_counts` sleeps before it counts | f60fe7e | As strict: the limit and the counted loop are unchanged |
| `listing_test` infers evictions from the message count | ba93fb4 | As strict |
| `pause_node`, `read_tree`, the last node's `EIO` within 15 s | 19d7fa4, a5259b3 | Stricter |
| `sync_rules_test`: `kSuperseded` after a later writer | 992183d | Stricter: the file keeps a warning until it is truncated |
| `test_killed_client_leaves_no_session_lock_or_writer` | 0dd2888 | Justified: the files of crashed writers are partial. A remaining writer gives another message, and still fails the test. The exit code is no longer checked, since it depends on the kernel |
| The rest | | As strict: new cases, moved code and new arguments |

## Four later verdicts

This third review is independent of the changes too, and its verdicts are model-labelled and from reading only.
`has_local_lock_ended` is unchanged since its verdict above.

| Change | Commit | Verdict |
|---|---|---|
| `test_nodes_die_one_after_another_down_to_one` accepts `EIO` for reads after a failed `WRITE_MAPPED` | 48b6a3a | Weaker but justified by [damaged files](../docs/semantics.md#damaged-files). It covers only later reads of that file. The write still counts as the one unknown mutation, with the same time limits. The test does not require that those reads fail |
| Short extents in `is_damaged` and `needs_lost_block` | 2d1e922 | Stricter for short writes, which any damage excused. Weaker but justified for a head or tail of 3 to 14 bytes of a longer write. **Weaker without justification** for one of 1 or 2 bytes: see below |
| Snapshots in `compare_copies` | dcf6d91 | As strict: the same shards, records, bytes and checksums, now from one instant. A missing copy still fails |
| The simulator ignores `MAYFLY_VERIFY` while a bug is planted | ebf64a8 | As strict: an ignored violation cannot count as the detection of that bug. Without a planted bug it aborts |

**The failed writeback is an inference.** The history of the failed run was not available for this review. In
another run, the final read of `mapped/file` started 6.2 s after the unknown mutation ended, which fits the 6.6 s of
the failure. If the mutation was of another kind, that failure still fails the test.

**Extents of 1 or 2 bytes.** Unrelated damage within the tick limit almost always matches 1 byte, and
[sometimes 2](checker-allowances.md#short-extents). It then excuses `EIO` for a read of an intact write, which was
rejected before if the read's blocks held at least 15 bytes of that write. Wrong bytes still fail. Since this review, such a head or tail
of a longer write excuses nothing again.

**The comparison's early end is not new.** At 505736a, `compare_copies` already stopped at the first error, and
`compare_intact_copies`, from 7d2be8b, already accepted `EIO` if `may_have_corrupt_blocks` was set. A failing disk
that may hold an only copy sets that flag too. In those seeds, one `EIO` hides differences in that shard and in all
later ones. The remedy, not yet applied, is to skip only the unreadable ranges.
