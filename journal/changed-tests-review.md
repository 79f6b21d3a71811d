# A review of changed tests

This covers the changes to existing tests, fixtures and checkers from d58b70c to 2641e72, and some earlier ones.
The review is independent of the changes. Its verdicts are model-labelled and from reading only: nothing was built
or run. "Justified" means by documented behaviour.

## Weaker without justification

Each of these has a legitimate cause, but accepts more than [the documentation](../docs/failures.md) allows.
None shows a defect of the store.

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
