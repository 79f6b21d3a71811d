# Fifth review of changed tests

A model that wrote none of the changes read the changes to `tests/` from 99be55d to f72d759, also those that a
later commit replaced; in `tools/`, one function was extracted. Every verdict is model-labelled.
Runs used release builds on a machine that
was also running CI; verdicts that name no run come from reading. No test was run without its fix.
[The fourth review](changed-tests-fourth-review.md) covers earlier changes.

## Tests that became weaker

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `test_commit_does_not_fail_an_input_that_is_a_hard_link` | c0b2595 | With its fix, the file shrank from 30 to 12 MiB | A smaller workload for a race, without need | Restored |
| The simulator's `is_append_cut_after_eviction` | e5daa78 | An evicted append may also give `EIO` beside any write, or another node's append after the grace period | It excuses [a new open bug](bugs/core-interrupted-append-across-chunks-is-torn.md). It is wider than that: the history lacks a failed append's range, so no chunk boundary is required | **Weaker.** `EvictedAppendFailsOnlyIfAnotherFollowsAfterTheGracePeriod` now tests its limits for appends |
| `PlantedBugTest` | e5daa78 | `appends_overlap` replaces `write_in_flight_reads_as_hole` | Justified: appends no longer leave such holes. With the old bug, a sweep of 200 s found no failing seed | **Weaker.** Only directed tests in `following_test.cc` cover that rule |
| `AppendsPollNobodyOnceOnlyAppendersRemain` | e5daa78 | Each append but the first may cause one poll | [A cost of the fix](bugs/core-follower-reads-zeros-after-grace-period.md), and the new limit has no margin | Accepted |
| `test_job_succeeds_after_handling_the_error_of_a_close` | a2f7cea | In its successor, the program stops storing at the first error | An easier workload: a page fault after a failed background writeback still fails the job | **Weaker.** [Recorded as a cost](bugs/mount-handled-close-error-fails-job.md) |
| `test_finished_job_with_an_empty_subdirectory_is_not_carried` | 21817d2 | The job first commits a file. The old script has a test with the opposite assertion | Justified: that script equals a program that records its progress with `mkdir` | **Weaker.** [A job that never committed a file is still carried](bugs/staging-finished-job-with-empty-directory-is-carried.md) |
| `SuccessfulRecoveryPublishesTheResultsAfterAFailingOne` | 256fde0 | Its successor requires an error that names the files | An error replaces a false success | Accepted |

## Tests that required a bug

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `RemovalOfAnEarlierFileLeavesNothingUncommitted` | f153ae1, e3d65b1 | Replaced for a fix, and restored with its expected failure when that was undone | As before |
| `EvictedAppenderLeavesAHole`, the checker's `check_holes` and its two tests | e5daa78 | No append, partial write or sole survivor excuses a hole | Stricter |
| `DeadWriterTest`, `test_closed_files_are_committed_after_the_death_of_an_appender` | 92901a2, 9cc56e6 | Changed for a fix, and restored when that was undone | As before. The tests of the undone fix are gone, among them an expected failure for a dead node's appends |

## Changed setups and fixtures

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `ReadWaitsForAnOvertakenAppend`, `ReadWaitsForAPausedAppenderDuringItsGracePeriod`, `AppendThatALaterOneFollowsIsNotRefused`, two expected failures of `following_test.cc` | e5daa78 | No append can overtake another, so their successors use a write or require a new range | As strict: exact contents, and a planted bug that shows zeros |
| `AppendHappensOnce` | e5daa78 | It checks the contents, not the offset; its planted bug gives `EIO` | As strict |
| `RetiredSurvivorServesReadsAfterADeathDuringAJoin` | cf28dc4 | It lost its precondition of no copies, which was the bug | As strict: a planted bug and a second test replace it |
| `test_stage_in_has_the_files_that_a_commit_omits_for_their_dead_writer` | 92901a2 | The writer truncates | As strict: an extended input is no longer omitted, and has its own test |
| `test_report_has_a_result_that_was_staged_out_and_removed` | 8a9b3fe | Ten files and three cases | Stricter |
| `test_restart_publishes_a_result_that_an_idle_child_has_open` | 3aba641, 2b803d6 | It lost its mark, and got it back when its fix was undone | As before |
| Other expected failures that lost their marks | Several | The same or more assertions | Stricter |
| `Store.spawn_cli`, `StandaloneLog`, `PageCacheTest`, `PermissionsTest`, `wire_fuzzer.cc` | Several | They follow new interfaces; the daemons of a test inside a job are not preloaded | As strict |

## New tests

| Check | Finding |
|---|---|
| They pass under load | At e543341, 110 new or changed cluster cases had no failure in four runs, nor 107 of them in one at be01c25, at a load of 70 to 105 on 32 cores. Eleven that depend on timing had none in 20 more runs. The cases of `scancel` and the unit tests were only read; those after f3f1680 ran once or twice |
| They depend on no timing | `test_append_after_a_hidden_timeout_fails_once` needs calls to succeed within an `--io-timeout` of 2 s, and `test_report_has_an_attempt_that_ended_in_a_full_archive` within an `--archive-timeout` of 1 s. Both are among those eleven |
| They can fail | All can. The case `version_5` of the `scancel` test exists only with `MAYFLY_TEST_OPEN_MPI_5`, which CI does not set |
| Expected failures are narrow | That of `test_restart_does_not_keep_a_removed_generation` accepted any exception; narrowed |
| No test requires an open bug | `DeadWriterTest` and `test_marker_has_all_that_a_dead_writer_has_added_before_it` require the bug of `CommitOmitsTheAppendsOfAKilledWriter`, `PartialAppendKeepsItsRangeDuringTheGracePeriod` that of `AppendAcrossChunksStaysWholeAfterALongPause`, and `RemovalOfAnEarlierFileLeavesNothingUncommitted` that of `AppendIsNotCommittedWithoutTheRemovalBeforeIt` |

## Open bugs and known issues

| Check | Finding |
|---|---|
| Each open bug is a known issue in the README | Yes |
| Each names an expected failure that exists | All but three. [One](bugs/mount-dead-daemon-leaves-reader-blocked.md) [and another](bugs/mount-size-update-undoes-extension.md) say why they have none. [The third](bugs/mount-seekdir-fails-after-change.md) has a plain test that requires its `EINVAL` |
| No fixed bug is a known issue | None is. Seven known issues are remainders or costs of fixes, and have no open file: over 4,096 corrupt blocks, a node's death just after a close, a second store after the loss of the secret file's directory, Open MPI's session directory, `SIGSEGV` before Linux 5.14, the late `EIO` of `msync` on a cut-off node, and the space that hidden lookups keep for 10 s |
