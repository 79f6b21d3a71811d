# Eighth review of changed tests

A model that wrote none of the changes read every removed or changed test from 4576d21 to 92fd3a61. No existing file of
`tools/` changed. Every verdict is model-labelled, and one that names no run comes from reading.
[The seventh review](changed-tests-seventh-review.md) covers earlier changes.

## Tests that became weaker

| Test | Change | Verdict | State at the end |
|---|---|---|---|
| `KillLeavesAWholeGenerationWithItsResults` | The commit that shows progress may end 15 s after the program; the last generation no longer counts | The old limit failed for a correct run in which a fault restarted a commit to the slow archive. Objection: the new limit applied to all seeds | The old limit is restored unless the archive is slow and a fault occurs. All 30 seeds pass, and the planted bug is found. **Weaker** for those seeds |
| `test_plain_reads_and_writes_are_not_inspected` | An append, or a write at the kernel's size, may be inspected beside another node's writable descriptor | The old test required the guess that misplaced `RWF_APPEND` and `RWF_NOAPPEND`. Those writes may read only `/proc/TID/syscall`, but their count has no limit | **Weaker** for cost, stricter for data |
| The simulator's `list_nodes_with_open_files` | It also restarts a silently dead node that a shard lists in a gap | It excuses space that two simultaneous failures leave pinned | **Weaker.** A known issue |
| `test_continued_result_is_partial` | Its three cases now get the earlier bytes; one case with `O_EXCL` keeps the old assertions | The new outcomes are right. No case of it is left for a shorter file that replaces an unrestored result without a truncate | **Weaker** for that rule |

## Tests that were wrong or outdated

| Test | Change | Verdict |
|---|---|---|
| `test_independent_workers_have_whole_parts_or_an_unclean_commit` | `DONE0` may be empty | As strict. Another worker's marker can declare the instant between its truncate and its write. `recover` must then name it, and a whole `part0` must prove step 20 |
| The layout `kKeptOpen` in `checkpoint_test.cc` | It syncs instead of closing a duplicate | The old program required a bug. `UncleanCommitTest` has that case, with the opposite result |
| Appends and updates in `test_resumed_reports.py`, `test_resumed_results.py` and `test_unclosed_results.py` | They assert the continued contents, or create with `O_EXCL` and keep their assertions | Stricter. None made over 16 creates in one process, which hid [a bug](bugs/checkpoint-announced-create-looks-exclusive.md) |
| `test_resumed_node_leaves_the_mtime_of_a_directory_alone` | Replaced by `test_resumed_nodes.py` | Stricter. A pause inside the system call keeps its own test |
| Expected failures for duplicates, dirty pages, sticky directories, the epilog, `RWF_APPEND` and `RWF_NOAPPEND` | Plain tests | Stricter |
| `NodeRegistersOnceForAllItsWritableHandles`, `ThirdReadOfARangeSendsNoRequest` | Fewer requests | Stricter; a large range keeps the old counts |

## Changed setups and fixtures

| Test | Change | Verdict |
|---|---|---|
| `test_close_reports_a_read_that_a_revocation_has_cut_short` | It reads with `readv` through a duplicate | The same fault and assertions |
| `LookupDoesNotWaitForTheRegistrationOfAReader` | The opener is on the primary's node | Needed: another node's open replicates nothing now |
| `StoreThatFillsAgainAfterARejoinSurvivesACrash` | The expected failure tries up to 31 start delays | Accepted for an open bug. Its control runs with only one delay |
| `test_write_of_a_killed_process_ends_before_it_is_reaped` | A helper passes the duplicate | The same fault and assertions |
| Listing tests, `BlockTableTest`, `FileCacheDeathTest`, `MountTest`, `PageCacheTest`, `run_doctor`, `ArgumentsTest` | They follow changed messages, sizes and interfaces | As strict |
| Helpers for races, appends and inotify | Moved to `support/` | The same workloads and assertions |
