# Third review of changed tests

An independent reviewer (a model), who wrote none of the changes, read each change to `tests/` and `tools/` from
06a36ae to 154e136. Every verdict is model-labelled. It built nothing. The verdicts that name a run used a release
build of efb8f0e on Linux 7.3; all others come from reading. [The second review](changed-tests-second-review.md)
covers earlier changes.

## Tests that became weaker

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `test_small_file_costs_bounded_memory_and_requests` | 047a602 | Reading a small file may take 3.1 requests, not 2.1 | A raised limit, but by exactly the registration that 1ace553 needs to keep a paused node's open file | **Weaker.** [Recorded as a cost](bugs/mount-pause-loses-unlinked-file.md) |
| `OrphansTest.IsFreedWhenSpaceIsShort` | 1ace553 | Inverted: the file outlasts a full store | Freeing it lost data, but no shortage returns a dead node's space now | **Weaker** for space, stricter for data. [Open](bugs/core-orphans-of-a-silent-node.md), with an expected failure |
| The simulator's `restart_users_of_orphans` | 1ace553 | It restarts the silently dead nodes that are listed for any file, not all of them if an orphan exists | It follows that bug. It trusts the lists, so it also excuses a stale entry | Accepted: two tests in `OrphansTest` cover stale entries |
| `test_transfer_survives_changes` | 786455c, 044f003 | Its expected failures were removed, and then restored before Linux 6.16 | Stricter than at 06a36ae. The mark covers up to five of the ten changes, although the race was seen with one | **Weaker** than in 0.1.0 on old kernels. [Open](bugs/mount-pinned-pages-dropped.md) |
| `test_truncating_open_discards_unsynced_stores` | 047a602 | An expected failure on Linux 5.10 and 6.1 | A race | The mark was removed in ccb5d37 |
| `test_mapping_sees_another_nodes_fsync` | 7474cf5 | The writer also closes | A promise of efb8f0e was withdrawn for its cost. Objection: no test showed the open case | **Weaker.** [Open](bugs/mount-sendfile-and-mappings-are-stale.md), with a strict expected failure since 71bd1ff |
| `inherited_mapping` and `buffered` in `test_killed_writers.py` | 730b1b0 | After `SIGTERM` the file must be complete, not partial | The old rule withheld the files of idle workers. Objection: the first case then required a bug | **Weaker.** [Open](bugs/client-invisible-writer-deaths.md); that case is a strict expected failure since 0720d4d |
| `find_results` in `test_killed_writers.py` | f46a33e | It ignores precopies | Right for a failed job. Objection: it also hid a successful job's leftovers | Limited to the failed job in 0720d4d |
| `test_rank_that_hangs_in_the_ready_check_is_excluded_alone` | 4c0a71e | One of two cases was dropped, to save time | Objection: a changed workload | Restored in dfdbd4f |

## Tests that required a bug

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `HandleFailsIfItsFileWasFreedDuringEviction` | 1ace553 | Inverted | Stricter | Accepted |
| `FileChecksTest`, `LockCheckTest`, and the excuses in `error_check.cc` and `lock_check.cc` | 1ace553 | Three tests are deleted with their excuses, and two inverted | Stricter. Only a handle that a sole survivor opened is excused, now with any lock | Accepted |
| `ReprotectionStopsWaitingForASilentNodeOnceTheCorruptFileIsDeleted`; the simulator's `wait_for_protection` | 50e8713 | Deleted; it restarts no node | Stricter. This undoes a weakening that the second review lists | Accepted |
| `test_seekdir_resumes_a_listing_or_fails`, `SeekFailsOnlyIfEarlierEntriesHaveChanged` | ccb5d37 | The listing must continue | Stricter; `EINVAL` keeps a test without spare memory | Accepted |
| `UnconfirmedCloseTest`, `UnconfirmedResultTest` | 9a5c216, 6b6ebb2 | The file is set aside, not published with a warning | Stricter | Accepted |
| `RenamedDirectoryKeepsItsCommittedNameAndReplacesAnotherAsAWhole` | b7c1ccb | A committed file stays until the next commit | The manual already said so; the old assertion follows that commit | Accepted |
| `test_checkpoints_are_published_after_scancel`, `check_interrupted_job`, `test_running_and_cancelled_job_does_not_verify` | 6b6ebb2 | A signalled job fails, and exit code 0 must verify | Stricter; they replace an expected failure | Accepted |

## Changed setups and fixtures

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| The tests of outdated pages and sizes, with `write_unclosed` | efb8f0e | The remote writer stays open | Needed, since a close now refreshes the page. In a run, the old versions passed, except two that require `EIO` from an outdated page and one fixed expected failure. Objection: no directed test closed beside unsynced stores | That case was restored in 7474cf5 |
| `test_new_descriptor_has_the_latest_size_despite_pollers`, `test_new_mapping_sees_the_latest_close` | efb8f0e | None | The close can now refresh the reader before its open does, so they reach less. `test_open_stat_and_lock_refresh_an_existing_mapping` still isolates the open | Accepted |
| `pin_buffer` | 7a8ba6e | Its second store starts without `LD_PRELOAD` | The fixture was wrong. The tested process stays preloaded, and no assertion changed | Accepted |
| The guests' emulator | 13cf2a4 | QEMU from Debian's backports | The emulator hung. No timeout changed, and the processors still run in parallel | Accepted |
| `test_computing_workers_outlast_a_silence_longer_than_the_timeout` | f6e710e, 4476ab1 | It waits 45 s, not 120 s, and the job must then end | It was an expected failure. The wait covers the 8 s timeout and three queries | Accepted |
| `StagingCluster`, `ScannedDirectory`, `FakeKernel`, `is_unimported_listing` | Several | They follow the supervisor, new fields and the survivor's committed records | A missing answer of the supervisor has its own test | Accepted |
| `OverwriteThatCommitsAfterTheEvictionLeavesNoStaleBlock`, `IdOfARevertedCreateIsNotReused`, the planted bug `appends_overlap_in_full_store` | 9a5c216, 4cad61c | An earlier read, or a new rule is switched off | A new rule hid each planted bug; the old assertions stay | Accepted |
| `TwoSeparatedMembersAgreeOnAnUnacknowledgedName` | 4cad61c | It loses the acknowledgement | The old case passes in a new test, and this one is [open](bugs/core-separated-members-disagree.md) | Accepted |
| `test_appends_of_two_nodes_are_whole`, the tests of `RWF_APPEND` and `RWF_NOAPPEND` | 044f003, ccb5d37 | Moved, with more cases; `RWF_NOAPPEND` is skipped before Linux 6.9 | Stricter; those kernels lack the flag | Accepted |
| `NewPartOfADeadNodeDoesNotBlockLaterMarkers`, `EvictedWritersPrecopyOfAFileThatIsBeingRewrittenStays`, `test_other_collisions_fail_the_job` | 78949e4, 6b6ebb2 | More generations, a rename, and more cases | As strict or stricter | Accepted |

## Other checks

| Check | Finding | State at the end |
|---|---|---|
| Expected failures are strict | That of hidden OFD locks was not, failed in 5 of 5 runs, and excused any `OSError` | Strict, and only for `EDEADLK`, in f1130c6 |
| The same | That of a file that three nodes write failed in 10 of 10 runs, but depends on a race for the file's latch. The other new ones that are not strict also show races | Accepted; [its bug](bugs/mount-sendfile-and-mappings-are-stale.md) now names the race |
| Expected failures are narrow | `test_put_creates_no_file_in_moved_directory[any]` keeps its mark after the partial fix in 377e216, so it would excuse a regression | Accepted: `MoveOfTheDirectoryWaitsForTheLinkOrCancelsIt` covers the fix |
| The same | `test_execute_only_worker_outlasts_a_silence_longer_than_the_timeout` and `test_dead_slurm_node_is_excluded_with_launcher_options`, from 154e136, also excuse a timeout in their setup | Not narrowed |
| Tests can fail | `test_process_that_polls_the_marker_does_not_overtake_its_cut` passed without any commit | Since 67db685 it needs a commit in one of five jobs; a wrong commit is not repeated |
| The same | `test_part_that_follows_a_visible_marker_is_not_committed_with_it` also passes without a commit | Accepted: the manual skips that generation |
| The same | `test_rank_that_hangs_in_the_ready_check_is_excluded_alone` also passes without its fix | Accepted: [its bug](bugs/operation-hung-rank-excludes-healthy-ranks.md) says so, and names a test that fails |
| Seeds and timeouts | No seed or timeout of a passing test changed | Accepted |
