# Fourth review of changed tests

An independent reviewer (a model), who wrote none of the changes, read the changes to `tests/` from 1ba619b to
4a7c0c6; `tools/` had none. Every verdict is model-labelled. Runs used release builds on a machine that was
also running CI; verdicts that name no run come from reading. No test was run without its fix.
[The third review](changed-tests-third-review.md) covers earlier changes.

## Tests that became weaker

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `NewFileOfADeadNodeIsLeftOutAndBlocksNoLaterMarker` | 96c3df3 | The first generation may take 32 s, not 2 s | A raised limit, but an earlier commit would omit a paused node's part. Later generations keep their limits | **Weaker.** [Recorded as a cost](bugs/checkpoint-paused-writer-counts-as-dead.md) |
| `test_increments_of_a_mapping_under_shared_flock_locks_add_up` | 17bf774 | This expected failure is replaced by a test that requires `EIO` for exactly one writer | An error replaces a silent loss | Accepted |
| Its successor, `test_one_of_two_conflicting_increments_fails` | a9b1159 | `concurrent` is an expected failure. In `sequential`, the second store now follows the first `fsync` | Its lock was removed for a regression. The form with both pages dirty at once passed in 8 of 8 runs, and is back as `test_second_of_two_dirty_conflicting_pages_fails` | **Weaker.** [Open](bugs/mount-shared-memory-under-flock.md) |
| `wait_until_saved` | e3dbc7f | With a checkpoint, it also waits for the confirmation of the pass | A later kill in each such test, since a recovery now sets unconfirmed results aside. `RecoveryDoesNotPublishAnIndexBeforeItsResult` covers the earlier instants | **Weaker.** [Recorded as a cost](bugs/checkpoint-recover-publishes-half-directory.md) |
| The simulator's `check_exclusion` | 83af163, d4721f2 | A sole survivor may ignore the lock of a node whose exit it knows | Justified: no process holds the lock. It trusts the store's `has_exited`, so it would also excuse a false report of an exit | **Weaker.** Not compared with the injected crashes |
| `was_alone_during`, `may_see_refused_truncate` | 83af163 | Two more excuses | [Justified](bugs/core-simulator-seeds-undiagnosed.md) and narrow; their tests also require the violation | Accepted |
| `wait_for_stable_view` | 83af163 | The quiet time follows the last rejoin | Changed timing after a failed seed, but the check began 15 ms after that rejoin. No duration was raised | Accepted |

## Tests that required a bug

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `test_recovery_keeps_all_files_whose_names_differ_only_in_case` | c775413 | Every recovery fails until the named precopies are moved | Stricter |
| `RemovalOfAnEarlierGenerationIsCommitted` | cb51e3c | The removal waits for the next marker | As strict: exact contents before and after. Its calls were those of [a loss](bugs/checkpoint-removed-part-is-committed-beside-marker.md). The archive's space has a test since 869691f |
| `CommittedResultThatADirectoryHasReplacedIsKept`, `DirectoriesWithOneNameAreAllSetAside` | e3dbc7f | The committed entry keeps its name | Stricter |
| `RetiredNodeServesNoCopyThatAJoinMayHaveWithdrawn` | c136754 | Inverted into an expected failure | As strict: it still fails if the node serves reads |

## Changed setups and fixtures

| Test | Commit | Change | Verdict |
|---|---|---|---|
| The tests of the cached mode | 7e210ae | `MAYFLY_TEST_CACHED_MODE` selects it | As strict; the user's setting has its own test |
| `test_path_never_fails_while_rename_replaces_it`, `EtagIsNotFinalDuringAWriteToSeveralChunks`, `test_input_that_the_user_has_corrected_is_staged_out` | 3165425, 5da9a30, 5b7e473 | A `chown`, more held replies, and an older mtime | Stricter |
| `test_removed_file_fails_the_job_if_no_sync_has_returned_its_error` | 3e20274 | The job reads the file first | Narrower, but the read causes the wrong result. The old form passed in 4 of 4 runs |
| `RestartReplacesAMemberAfterOneThatProvedNoExitOfIt`, `SurvivorOfTwoServesReadsAfterADeathDuringAJoin`, `WritesToAnUnavailableShardDelayNoOtherWrite` | 421a82f, 35ac0d8, f7088e4 | Expected failures became tests | Stricter. The last has a new expected failure for write-behind |
| Other expected failures that lost their marks | Several | The same or more assertions | Stricter |
| Four expected failures | 37c5591 | `require_success` encloses their setups | Stricter |
| The simulator's `check_remaining_files` | c63d237 | The survivor of one crash must serve reads, unless it is retired | Stricter |
| `MembershipCluster`, `SimulatedCluster`, `FakeKernel`, `OverlappedStageInTest`, `OnlyLargeReadsWaitForStalledWrites` | Several | They follow new interfaces | As strict |

## New tests

| Check | Finding |
|---|---|
| They pass under load | At 5d768dc, 123 new or changed cluster cases had no failure in four runs, at a load of 90 to 105 on 32 cores. Nine that depend on timing passed 16 more runs each. The four tests added up to e9fcae7 had none in four runs. Those that need Slurm, later ones, and the unit tests were only read |
| The same | `test_restart_replaces_a_member_after_a_restart_that_never_joined` took up to 34 s, of which 31 s passed between the last restart and its join. Its timeout is 150 s. The cause of that delay was not found |
| The same | `test_drain_does_not_copy_the_files_of_a_stage_out_command` fails if the drain wins all of ten races. It passed in 20 of 20 runs |
| Expected failures of races are not strict | No strict one passed in a run |
| Expected failures are narrow | The marks in `test_hidden_calls.py` also cover the assertion on the job's exit code in the module's teardown. That of `test_result_with_the_size_and_mtime_of_its_input_is_kept` also covers pytest's timeout. Not narrowed |
| Tests assert something | All do, some only through exit codes |
| No test requires an open bug | Three do. `DeadWriterTest` and `test_closed_files_are_committed_after_the_death_of_an_appender` require the bug of `CommitOmitsTheAppendsOfAKilledWriter`, and `RemovalOfAnEarlierFileLeavesNothingUncommitted` that of `AppendIsNotCommittedWithoutTheRemovalBeforeIt`. Their fixes must change these tests |
