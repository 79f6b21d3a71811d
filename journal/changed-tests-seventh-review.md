# Seventh review of changed tests

A model that wrote none of the changes read every removed or changed test from b37b8d0 to e136416, and the scripts that
select the tests. No existing file of `tools/` changed. Every verdict is model-labelled, and one that names no run comes
from reading. Most changes follow from [the checkpoint contract](checkpoint-contract.md) and from
[partial results](partial-results.md). [The sixth review](changed-tests-sixth-review.md) covers earlier changes.

## Method

The old tests were run against the new code, on a busy machine.

| Old tests | Result |
|---|---|
| 139 cases of `declared_marker_test`, `checkpoint_order_test`, `checkpoint_test` and `interrupted_writes_test`, without their seeded searches and two tests that no longer compile | 76 pass, of which 23 had been deleted or renamed. 63 fail |
| Those failures, with each restored state and the restart's verdict printed | Wherever a torn or unclosed file is now committed, the restart is refused. The other states are true instants. Tests that read the archive directly were only read |
| 23 cases of deleted or changed cluster tests | 2 pass, 5 are expected failures, and 16 fail: 9 have a stage-in that is now refused, 4 need an inferred marker, and 3 are in the next table |
| The simulator with its old workload and without failure domains, so with the old seeds' draws | 0 of 1,000 seeds fail |

## Tests that became weaker

| Test | Change | Verdict | State at the end |
|---|---|---|---|
| `test_restart_frees_a_removed_generation`, `SmallArchiveTest` | They prune before the marker instead of after it | **It hid a regression**, which the contract accepts: the old workload commits nothing after its second generation | [An open bug](bugs/checkpoint-pruning-needs-three-generations.md). The old workload is an expected failure that also requires the message and a whole commit, and passes with space for three, through a leader's death |
| `test_one_of_two_conflicting_increments_fails` | Both nodes store before either syncs. The old order (two loads, a store and sync, a store and sync) gave `EIO`, and now loses an increment | No bug: the first sync refreshes the other page, so the second store replaces a value that it could read, as in local shared memory. The `EIO` came from a stale page. The concurrent case is no expected failure any more | The old order is `test_store_after_another_nodes_sync_replaces_the_synced_value`, which requires the refresh |
| `PausedAppendDoesNotFillTheHoleOfAnotherNodesWrite` | The observer writes once beforehand | A changed workload, needed to reach the old state. The old one now completes the append | The old workload is `PrimaryCompletesAPartialAppendBeforeAnotherNodesFirstWrite` |
| `test_independent_workers_have_whole_parts_or_an_unclean_commit` | It skips the workers that the warning names | Follows from the contract, but could skip all | It also requires that the restart exits with 122 exactly if a file is named |
| `DirectoryThatNeverStandsStillIsCommittedAtOneInstant`, `DirectoryThatKeepsMovingIsCommittedWholeAndOnce`, `FileThatIsBeingRewrittenAtTheEndGoesToThePartialDirectory` | 65 s instead of 45, an interval of 5 s, and 50 s instead of 2 min | **Changed timings**, all from the interval of 60 s. The assertions and planted bugs stay; `OpenFileDelaysTheCommitUntilTheIntervalAfterTheChange` has the longer wait | Accepted |
| `FileThatIsOverwrittenDuringItsCopyIsNotCommitted` | A new scenario with an adopted cut | The old one still gives a whole file, but no longer reaches its planted bug | Accepted |
| `test_resumed_job_ignores_a_removed_file_of_a_killed_worker` | The only expected failure that is no longer strict | Its outcome is now a race. `test_resumed_job_ignores_a_result_that_the_earlier_attempt_has_removed` requires the fixed half | Accepted; the bug stays open |
| `test_hidden_rwf_noappend_is_refused`, `test_create_gives_no_enoent_while_a_symlink_comes_and_goes` | Expected failures that required success now accept one error each | An error replaces a wrong answer | Accepted |
| `test_restarted_ranks_exclude_no_silent_rank`, `test_store_without_first_start_file_requires_all_ranks` | The running marker became `--first-start-file` | The same faults and deadlines. The check of the marker's removal went with the marker | Accepted |
| The simulator | Seeds with six or seven nodes draw domains; half of the writes are conditional | **Changed seeds**, but an added workload with the same seed counts and checker. The new allowance needs a domain's crash. No test pins a seed | Accepted after the run above |

## Deleted tests

| Tests | Successors |
|---|---|
| `change_order_test`, `checkpoint_policy_test`, `test_final_generation.py`, and the inferred commits of `checkpoint_order_test` | `checkpoint_model_test` and `undeclared_commit_test`. Without a marker, a job that fails after it has closed half of a generation now commits that half; `mayfly recover --commit previous` reverts it |
| Those that wait for, omit or classify an open file or that of a dead writer | `unclean_commit_test`, with seven kinds of writer |
| Those of stage-ins that supply checkpoint files | The refusals of `test_checkpoint_inputs.py` |
| Those of removals and appends after a marker | `NeitherARemovalNorAnAppendAfterTheMarkerIsCommitted` and `SmallArchiveTest` |
| Expected failures for a mixed undeclared generation, a marker that stays open, a restored removal and a killed writer's appends | None: the manual states each as the contract |
| **Deleted although they pass and have no successor** | Restored: `PreviousCommitIsRestorableAfterAKillAtAnyCall` (now through `--commit previous`), `RemovedFileThatALaterMarkerHasAgainIsNotFreed`, `ExtendedFileIsCommittedUnderAPathThatTheLastCommitLacks`, and three tests of `DeadWriterTest`. A fourth now requires an unclean commit |

The other changes are as strict or stricter: expected failures that lost their marks, results that are now partial without
`--allow-unclosed`, new wording with the same counts, and renames. The three external reproducers that needed an edit differ
from their originals by one option each (`--allow-unclosed` twice, `--checkpoint-interval 10s` once).

## The selection of tests

`long` and `not long` collected 253 and 2,281 of 2,534 tests, so each runs once. The unit tests and the simulator run in the
presets `hooks`, `asan` and `tsan`, and no longer against the packaged build. Every test of the cached mode gets the build with hooks
through `Store`. Each of the 271 planted bugs is still named by a test. All five linters still run.

## Known issues and their tests

| Finding | Change |
|---|---|
| Four known issues had no open bug's file and no test | Files and expected failures for [pruning](bugs/checkpoint-pruning-needs-three-generations.md), [an unsynced result](bugs/checkpoint-unsynced-result-is-not-reported.md), [an unwrapped worker](bugs/operation-unwrapped-worker-writes-local-disk.md) and [a sticky directory](bugs/staging-foreign-sticky-directory-changes-mode.md) |
| The known issue of the unwrapped worker named only a reboot | Its test shows that a node which bring-up could not block suffices |
| Open losses without an expected failure | Added for a result that is created with `O_TRUNC` instead of continued, `RWF_NOAPPEND` at the old size, a hidden `RWF_APPEND` after a truncate, and another process's store during a load of the size |
| 29 fixed bugs named deleted tests | Each points to this review |
| Still without a test | The overwrites of a hidden `RWF_APPEND`, and two winners of a rename of a file with several links |
| Known issues without an open bug's file | The limits of [failure domains](failure-domains.md), the logs of terminated pools, and a hidden `read` beside a writable mapping. None loses data |
