# Second review of changed tests

An independent reviewer (a model), who wrote none of the changes, read each change to `tests/` and `tools/` from
9c08e0b to 0cc34f7. It built and ran nothing, so every verdict comes from reading, and is model-labelled.
[The first review](changed-tests-review.md) covers earlier changes.

## Tests that became weaker

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `test_transfer_survives_changes`, and its cases in `test_old_kernels.py` | cdacbdd | 10 of its 16 passing cases became expected failures | The old test was right. A fix brought a silent loss back, to end worse ones | **Weaker.** [Open](bugs/mount-pinned-pages-dropped.md), and now recorded as a regression |
| The simulator's `wait_for_protection` | 8e917e7 | It restarts a silently dead node that has the fallback copy of a corrupt block | A narrow excuse for the cost of a fix | **Weaker.** [Open](bugs/core-corrupt-block-delays-reprotection.md), with an expected failure |
| `test_client_of_paused_daemon_can_be_terminated` | 9f56e96 | The exit must begin, not end, while the daemon is paused | Reaping a process with a pending change was the bug, but the manual had promised the exit | **Weaker.** [Recorded as a cost](bugs/client-reaped-request-applied-late.md) |
| `repeat_in_processes` in `test_page_cache_races.py` | 8365a0c | The load of nearly all race tests ends after 6 s, because one failed | Objection: a changed workload, which hides starvation | Limited to that test in 1a26163, which stays **weaker**. The bug is [open](bugs/mount-truncates-starve-remote-writer.md), with an expected failure; no fix was tried |
| `test_small_file_costs_bounded_memory_and_requests`, `MessageCountTest`, `RequestCountTest` | e757e92, 62c97cc | One more request for a removal, a flush and a first write | The cost of fixes; the bounds stay tight | Accepted |
| `test_shared_file_costs_no_request_for_each_open_and_fsync` | 62c97cc | The `fsync` was dropped | Objection: nothing bounded it | Bounded again in dc65958, at two more requests |
| The simulator's `sync_check.cc` | 62c97cc | A create that gave `EIO` excuses a lost writer and unclosed writes | Objection: it did so even if another create had made the file | Narrowed in dc65958 |
| The same | dc65958 | A sole survivor may count the other node's unclosed file as lost | Narrow, and the old rule published half files | Accepted |
| `ViewMigrationTest.EvictionAbortsMigrationsAndBlocksNewOnes` | 8e917e7 | Inverted | The old rule was the bug. Objection: the new rules had no test | Tested in 5bf7989 |
| `PlantedCheckpointBugTest` | e40a642 | The 30 seeds no longer detect `checkpoint_ignores_changes` | A directed test detects it, but the seeds reach less | Accepted |
| `ConcurrentTruncatingOpensShareRecalls` | 62c97cc | The planted bug needs 100 recalls, not 200 | The product's limit of 20 is unchanged | Accepted |

## Tests that required a bug

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `test_sigterm_tears_down_only_its_own_node` | b8b397d | The mount must fail, not vanish | As strict | Accepted |
| `test_daemons_without_a_plan_end_with_mpirun` | b8b397d | The daemons end after the loss of `mayfly run`, within 60 s | It still requires that nothing is left, and checks the cause | Accepted |
| `test_damaged_files.py`, `UnknownBaseFailsWithoutWritingAndMarksTheFile` | cdacbdd | A failed writeback leaves the file readable | The old assertions now apply to a lost deferred write | Accepted |
| `test_append_descriptor_refuses_only_a_mapping_as_its_buffer` | cdacbdd | The read must succeed | Stricter | Accepted |
| `OverwritesOfWholeBlocksSucceedAfterReprotection` | 4b3d36f | An overwrite inside a block must succeed, and take no space | Stricter | Accepted |
| `LayoutTest`, `ContinuesAfterFullReplyOfOneShard` | 4b3d36f | The walk has no period | As strict: any aligned round must visit all shards | Accepted |
| `test_report_has_the_latest_line_of_every_attempt` | e37a62d | Lines stay after a success | Stricter | Accepted |
| `InterruptionTest`, `LostWriterTest`, `InterruptedWritesTest`, `UnconfirmedResultTest` | 62c97cc | An unsynced death is partial; the unconfirmed cases flush first | Stricter | Accepted |
| `WriterOnTheSameNodeDropsTheAnnotation` | 2a92e6c | Only a write drops it | Stricter | Accepted |
| `OverwriteIsCommittedOnlyAfterATerminationAndASuccess` | e40a642 | Inverted | Stricter | Accepted |

## Tests whose mechanism changed or was removed

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `PlaceholderTest`, pins and names in `MirrorTest`, `PinnedLockTest`, `MountListTest`, `CApiTest`, the placeholder cases of `test_preload*.py` | 9f56e96 | Deleted, or limited to reads | The mechanism is gone; `transparency_test.cc` checks the outcomes | Accepted |
| The lists of needed libraries; `[mmap]` of `test_daemon_exit_fails_calls_that_need_the_mount` | 9f56e96 to e757e92 | No `librt`; the case is deleted | That `mmap` sends no request now | Accepted |
| `reading_threads_test.cc`, page patches and size prediction in `tests/unit/fuse`, `test_overwrites_reach_the_daemon_together` | cdacbdd | Deleted | The mechanisms are gone. Objection: some outcomes are still promised | Two cluster tests added in 8365a0c |
| `test_page_records.py`, `test_lifecycle_mappings.py` | cdacbdd | They select the cached mode, and match a descriptor by its directory | As strict | Accepted |
| `test_out_of_memory.py` | b8b397d | It inspects the daemon, not its `srun` | As strict | Accepted |
| `UnhealthyNodeIsEvictedUntilItRecovers`, the random membership faults, `HungDiskIsReportedAndWritersResumeInOrder` | 54c30fe | Deleted; dropped renewals; `DiskState` | A disk no longer affects the lease, and the new fault is equivalent | Accepted |
| `ResumedLeaderCannotDeleteALaterFile`, the recovery fixtures | e37a62d | A replayed rename; a fake steady clock | As strict, with the same planted bug | Accepted |
| The declared markers of `checkpoint_policy_test.cc` | e40a642 | Moved to `declared_marker_test.cc` | Each case has a counterpart on a cluster | Accepted |

## Changed setups and fixtures

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `MergePrecedesTheBackfillOfOtherShardsInAFullStore` | 4b3d36f | The two nodes that do not merge are larger | A changed workload, with the same assertions and planted bug | Accepted |
| Four tests in `tests/unit/replication`, `TimedOutLockTest`, the sync count in `SoleSurvivorTest` | 3bedefc, 62c97cc | A write before the faults, no sync, or no wait for a close | They keep the fault on the intended request; same assertions | Accepted |
| The exit notice in `MembershipCluster` and the simulator | 4b3d36f | No deadline | It follows the supervisor | Accepted |
| `OneWayPartitionTest`, `registers.py`, stall limits, the simulated network and disk | Several | A filter is gone, fewer zeros are excused, more faults | Stricter. The stall limits, 20 and 40 s, exceed the manual's 10 s | Accepted |
| The teardown of `fault_cluster`; `find_leftovers` | c24ec3f, b8bf81b | All daemons end together; mounts from before the job are ignored | A store's own leftovers still count | Accepted |
| `test_appends_of_two_nodes_are_whole`, `test_transfer_survives_changes` | 0cc34f7 | Comparisons that print no long difference | Equivalent | Accepted |
| `scripts/test.sh` | 39fcca9 | Cluster tests follow the builds | No test or limit changed, but they get less incidental load | Accepted |

## Other checks

| Check | Finding | State at the end |
|---|---|---|
| Expected failures are narrow | Those of the page cache excused hangs, and one had another bug's reason and no kernel condition. Those of staging and killed writers excused a failed setup | Narrowed in 8365a0c, 4ff3930 and dc65958. Those of the life cycle still cover their setup |
| Expected failures are strict | Each one that is not depends on timing | Accepted |
| New tests can fail | The test of short SQLite connections passed without any commit | Corrected in 8365a0c |
| New caveats in the manual since 505736a have an open bug | They had none for `EINTR` without a signal, AIO reads, unseen deaths of mappers, `mpirun` under Slurm, reused step ids, a delayed re-protection and open checkpoint parts | Each has one now. cd8f3db and ecfb112 fixed the worse halves of two |
| Each fixed bug names a test that exists | A script found every named test and file of 293 entries | Three name none: `client-write-beyond-count`, `staging-import-failures-are-not-synced`, `tests-starved-by-builds` |
| Each open bug has a test | 54 of 60 name one. That of `core-rename-reverted-after-two-crashes` requires the behaviour | Five without one were never reproduced. The sixth is [two failing seeds](bugs/core-simulator-seeds-unexplained.md) |
