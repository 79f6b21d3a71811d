# Ninth review of changed tests

A model that wrote none of the changes read every changed or new test from cd47aa63 to 016f1950. `tools/` only gained a
function. Every verdict is model-labelled, and one that names no run comes from reading.
[The eighth review](changed-tests-eighth-review.md) covers earlier changes.

## Tests that became weaker

| Test | Change | Verdict | State at the end |
|---|---|---|---|
| `StageOutIsRightIfWorkMovesAndANodeFails` | It excuses files that a node without a lease creates, ignores all mtimes of directories, and no longer checks that the output is synced | The first is right: only the real archive has the `ChangeFence`. Objection: the other two applied to all seeds and paths | Both checks are restored, except for such a file and its directory. 400 seeds pass |
| `PrimaryOpensSmallFileOnceAndAllNodesShareLargeFile` | A tenth of the files may be opened by another node | Needed for takeovers, but it would also excuse a wrong placement | A second case without takeovers allows no such file. As strict |
| `test_killed_tasks_leave_no_busy_mount_or_paused_daemon[mpi]` | The paused daemon's task is killed first, not with the others | The old test passed in only one order of a race. The other order was left without a test | `test_paused_daemon_whose_task_is_killed_last_is_not_left` has that order, and took 82 s. **Weaker** for its time limit: 180 s instead of 10 s |
| The checker's `misses_uncommitted_import` | A sole survivor may answer `ESTALE` for an imported file | Narrow: only if no node but the other sole survivor has seen the file. Its test refuses three neighbouring cases | **Weaker.** [An open bug](bugs/core-separated-members-disagree.md) |
| The simulator's `list_nodes_with_open_files` | It also restarts a silently dead closer | Only if the history shows an unclosed handle, so a leak after a close is still found | **Weaker.** A known issue |
| `FileFetchTest` | Its helper fetches the ranges that the lookup lacks, as the prefetcher now does | The assertions and planted bugs are the same, but the second round of requests is the helper's own | **Weaker** for `LaterChunksTakeASecondRoundOfBatches`. See below |

A replacement through the real prefetcher was tried: a scan of 120 files whose slab lies in two later chunks. It sends 191
single reads and 18 batches, both at cd47aa63 and now. So nothing became slower, but a real scan batches few reads of later
chunks, and no bound would tell batching from its absence. The cause was not examined.

## Changed setups and fixtures

| Test | Change | Verdict |
|---|---|---|
| `run_without_daemon` | The process gets a lease that does not expire, and the daemon stays paused for up to 60 s | As strict: any request still waits and fails the test. It now also asserts that the last reply has published a current lease, and `test_slow_connection_does_not_shorten_the_lease` uses the real one |
| `pause_process` and its users | It signals all processes before it waits | The same faults and assertions |
| `conftest.py` | Each worker calls `setsid` | No assertion changes. A signal to pytest's process group no longer reaches the workers directly |
| `test_unreachable_directory_costs_one_timeout` | The timeout is 8 s, not 3 s | As strict for a second timeout. A fixed delay may be 7.2 s, not 2.7 s |
| `test_stalled_lookups_delay_no_other_one_in_their_directory` | The timeout is 30 s, not 5 s | As strict: a serialized lookup returns only after another has failed with `EIO`, which the test refuses |
| `test_truncating_opens.py` | The child ends with `os._exit(0)` | As strict: an exception comes earlier and still gives the code 1 |
| `hidden_lock_output` in `test_shared_log.py` | The job runs in a fixture | The same job and assertion. The expected failure cannot excuse the fixture |
| Tests of killed clients and of an abandoned request | They wait for the client's state instead of sleeping | Stricter: the fault can no longer come too early |
| `test_readers_outnumber_the_shared_pages`, `test_publication_after_the_commit_is_not_restored_in_another_directory` | No read may go through the kernel; a plain test | Stricter |
| `BlockTableTest`, `CacheLendingTest`, `CoordinatorTest`, `WorkloadTest`, `SimulatedNetwork` | They follow changed interfaces | As strict |

## New tests

Reading found none that cannot fail. Most run in simulated time, and most of those have a planted bug. Three had a race, which no run showed:

| Test | Race | Repair |
|---|---|---|
| `test_stage_out_in_place_keeps_an_indirect_log` | The log could exist before the middle program of the pipeline had its descriptors | The job starts once a line has reached the log |
| `ReportsTheProgressOfAnIncompleteReplyOnce` | The reply's remainder exceeded a segment, and a frame is delivered before the flag is cleared | Pieces of 1,000 bytes, each with its own assertions |
| The new assertion of `test_readers_outnumber_the_shared_pages` | Since 1421690f, a client that stalls for 1 s sends such reads to the mount for 5 s | One of up to four new stores must meet it. At cd47aa63, eight of eight stores read 26 to 45 MiB through the kernel |

Four new tests of the transport with real sockets passed 720 runs each at a load of 100 to 170, a third with each sanitizer.
`test_job_logs.py` and `test_killed_mappers.py` passed eight runs.

With descendants of the test run stopped at random for 1.5 s, those two files (three of the mappers' five cases) passed, and
`test_slow_connection_does_not_shorten_the_lease` passed 12 runs. It timed out twice when its processes were stopped almost without a break.
The case `fifo` of the first test in that table ignored the job's exit code, and now checks it.
