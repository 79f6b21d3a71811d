# Sixth review of changed tests

A model that wrote none of the changes read the changes to `tests/` and `scripts/` from 9c67de3 to 60049eb, also those
that a later commit undid; `tools/` has none. Every verdict is model-labelled. Runs used release builds on a busy
machine; verdicts that name no run come from reading.
[The fifth review](changed-tests-fifth-review.md) covers earlier changes.

## Tests that became weaker

| Test | Commit | Change | Verdict | State at the end |
|---|---|---|---|---|
| `test_small_file_costs_bounded_memory_and_requests` | 34a993c | A read's limit of 3.1 requests became 2.75 plus a bound on the `RemoveUser` batches, at most 3.75 | Justified: a node sends a batch each second, so the old limit was a speed target. Phases of 9.5 and 11.3 s took 2.91 and 2.97 requests, with limits of 3.24 and 3.29. One more request for each file still fails | **Weaker** if the phase takes over 4.6 s, and stricter otherwise. No counter separates the batches |
| `test_directory_of_a_million_entries`, `test_mount_on_an_old_kernel` | 1f4f8e2, c0883ad | Their timeouts rose from 600 to 1,800 s, and from 500 to 1,200 s | These only end a hang. No workload or assertion changed | Accepted |
| Tests in a guest | c0883ad | A boot that does not reach the command is repeated twice at most | No code of Mayfly has run by then, and no command runs twice | Accepted |
| `test_dirty_mapping_of_an_isolated_node_shows_no_old_bytes[clean]` | 3e156c6 | With its fix, it waits up to 20 s more for the page's drop | It was an expected failure, and still fails on 9c67de3. No test bounds the drop to the manual's 250 ms | Accepted |
| `EntryCacheTest` | ccfe3f7 | It became `EntryLeasesTest`, without the counting of lookups and the confirmations | That code is deleted. The leases' tests keep their 1 s | Accepted |
| `test_commit_replaces_input_of_another_type[manifest]` | 721ec69 | It also deletes the listings of the input | The old setup is now refused, which has its own test | Accepted |
| `test_removed_input_stays_away_after_the_manifest_is_deleted`, `test_in_place_job_resumes_after_replacing_a_file_by_a_directory` | 721ec69 | The successors of these expected failures require exit codes 122 and 123 | An error replaces the first one's wrong input. The second job now runs, and a later attempt succeeds | Accepted |

## Tests that required a bug

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `test_restart_does_not_publish_open_results` | 721ec69 | The resumed job and `verify` must fail until the withheld copies are moved | Stricter |
| `LogThatIsNeverSyncedDoesNotBlockCommits`, `InferredCommitHasAClosedFileThatIsBeingExtended` | 721ec69, 97c3a25 | Changed for a fix, and restored when that was undone | As before: the first requires the bug of the second |
| `test_store_into_another_nodes_unsynced_extension_is_written` | 3e156c6, 7d34a33 | It lost its mark in one mode, and got it back when its fix was undone | As before |
| `SeekFailsIfEarlierEntriesHaveChangedAndNoMemoryIsSpare` | 3e156c6 | It keeps its `EINVAL`, and has an expected failure too | As strict |

## Changed setups and fixtures

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `RefusedAppendReturnsItsStoredPrefix` | 9f17566 | The reserve is exhausted after the append's admission | As strict: an exact length, and the old case is now refused as a whole |
| The simulator's `is_append_cut_after_eviction` | 9f17566 | Another node's append excuses `EIO` only where a chunk boundary is possible | Stricter. It narrows an allowance that the fifth review found too wide |
| `check_daemons` | 2eb0269 | It accepts a cluster without live daemons | As strict: each dead daemon must still be in `crashed_ranks` |
| `MembershipCluster::start_node` | df31eda | An empty address proves no exit | Stricter |
| Expected failures that lost their marks | Several | The same or more assertions | Stricter |
| Two moved rename tests, `PermissionsTest`, `FakeKernel`, `StagingCluster`, `wire_fuzzer.cc`, the prelude of `test_checkpoint_limits.py` | Several | They follow new interfaces, or are shared with new tests | As strict |

## The harness

| Check | Finding |
|---|---|
| `xfail` covers only a test's body | In a probe, failures of set-up and teardown were errors, and skips stayed skips. A selection of 158 cases that was meant to include every expected failure had no error |
| The wait for disk space | 41 probes on four workers, with a module's fixture and a group, ended in a file system of 100 MiB. The wait does not count towards a timeout. Below 10 GiB all tests run in turn, which would exceed CI's time limit |
| The emptying of `tmp_path` | It followed no symlink, and kept the files of failed tests and of a module's fixture |
| Guests | The four cases of `test_mount_on_an_old_kernel` passed in 103 to 150 s, and so did a repeated boot |

## New tests

| Check | Finding |
|---|---|
| They pass under load | 85 new or changed cluster cases ran once with four workers on four cores, and those with races 5 to 20 times more on two to eight. `test_starved_caller_does_not_resolve_a_renamed_directory` failed in 1 of 20 runs, because the rename preceded its first `open`. It now allows that, passed 60 of 60, and failed 10 of 10 on 9c67de3. The new unit tests ran once, and `plm_variables` not at all |
| They depend on no timing | Two strict expected failures could have passed on a slow machine. `test_unmapped_file_is_complete_despite_the_immediate_loss_of_its_node` now waits until the daemon has stopped, and `test_restarted_ranks_without_running_marker_form_no_second_store` has a `--deadline` of 20 s, not 6. The reviewer made these three changes itself |
| They can fail | Each cluster test of a fix failed on 9c67de3, or its bug's file says that it failed, except that of the example's planner, which was only read. Three guards pass there too: `test_restart_fails_for_a_type_conflict_outside_the_checkpoint`, `test_terminated_job_publishes_a_result_that_an_idle_child_has_open` and `test_resumed_job_may_rename_its_temporary_result[False]`. The case `True` of the last, an expected failure, also passes there, so [that bug](bugs/checkpoint-temporary-result-fails-resumed-job.md) is newer. No unit test was run without its fix |
| Expected failures are narrow | Two accept any `OSError` in place of `ESTALE`: `test_hidden_path_open_follows_a_failed_call_on_the_old_name` and `test_hidden_link_of_a_name_that_is_being_replaced_gives_no_estale` |

## Open bugs and known issues

| Check | Finding |
|---|---|
| Each open bug is a known issue in the README | Yes. One case of [a bug](bugs/mount-pinned-pages-dropped.md) was missing, and was added |
| Each names an expected failure that exists | Three named only a file; they now name the tests. [One](bugs/mount-dead-daemon-leaves-reader-blocked.md) [and another](bugs/mount-size-update-undoes-extension.md) say why they have none |
| Each known issue has an open bug | Yes |

Another model checked the reviewer's own three changes in `5539de8`. They add a wait, lengthen a deadline that the test does not
judge, and allow an order that the test does not judge. No assertion changed.
