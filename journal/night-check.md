# An independent check of a night's results

Two checks were made, and neither checker wrote any of the code. Their labels, of findings and of test changes, are
model-labelled: no person has confirmed them. The first check ended at 997ec2e and 60fa825, and
[the second](#the-second-check) at 29e010b.

## The promises

| # | Promise | Source |
|---|---|---|
| 1 | Exit code 0 and a verifying report mean that every file is in the archive. Otherwise the failed files are named | Brief, P3 |
| 2 | A report never verifies for an unfinished job, and no report replaces a better one | P3, final-stage-out.md |
| 3 | A closed result is recoverable within 60 s plus the backlog, and a verified copy stays | P8, recovery.md |
| 4 | The only copy is given up only when that is forced, and with a message | P8 |
| 5 | Staging never widens access, and needs no root | P7 |
| 6 | Warnings end nothing. Termination handlers can write, and their files are published | command-line.md |
| 7 | A commit is one instant. A marker means a whole generation, and includes the results closed before it | checkpoints.md |
| 8 | A requeued job resumes, and a second job or `recover` is refused only while the first runs | checkpoints.md, recovery.md |
| 9 | An archive fault costs time, and nothing is written below a missing mount | final-stage-out.md |
| 10 | The batch host's silence ends nothing. Its death ends or requeues the job | failures.md |
| 11 | An incomplete file never gets its final name | final-stage-out.md |

## What the first check ran

**Nights on Slurm.** Four nodes with their own namespaces, an unprivileged user, `KillWait=30`, and `--stage-in`,
`--stage-out`, `--checkpoint` and `--report`, on a machine with a load of 17 to 65. A worker on each node wrote
its share of 24 generations and a stream of results, and logged each close outside the store. A restart checked
its checkpoint and the earlier results. At the end, the log was compared with every byte in the archive, the
job's state and `mayfly verify`.

The faults, one to three in a night, during the work or in the 0.4 s after it: `scancel`, requeue, preemption,
the time limit, `SIGUSR1`, suspension; power loss, pause and partition of a worker node and of the batch host;
`SIGKILL` of all processes with and without `recover`; a full archive; an archive unmounted on one or all nodes.

| Nights | Count |
|---|---|
| Run, on six builds, with 69,390 logged closes | 76 |
| Without a violation of the harness's checks (one of them showed finding 24) | 65 |
| Finding 16 | 5 |
| Finding 22 | 2 |
| Findings 20 and 25 | 1 each |
| Abandoned, because Slurm refused the harness's change of the time limit | 2 |

At 997ec2e, 7 of 8 nights had no violation; the eighth showed finding 25 and then reached the harness's timeout.
No restart saw a mixed checkpoint, or lacked a result that its checkpoint depended on. In the first 68 nights, a
`SIGKILL` lost only results that were closed in the last 0.1 s. A job that was cancelled on a full archive lost
those closed since the fault, and exited with 123. First attempts that failed in the harness's set-up are not counted.

**NFS, in a guest.** One sequence passed: two nights into the same directories with stale client caches, the
death of the drain's leader, a kill and a restart.

**Scripts on three local daemons**, each from a suspicion in the code. Most findings came from these.

Not run: `EIO`, `ESTALE`, `EDQUOT` or a hang of the archive, the fallback directory, out of memory, `mpirun`,
Slurm together with NFS, and more than a few thousand files.

## Findings

| # | Promise | Trigger | Result | State |
|---|---|---|---|---|
| 1 | 1, 3 | `chmod` of yesterday's results between a kill and the restart | The precopy is deleted, the old file stays, exit code 0 | Fixed |
| 2 | 1, 7 | The archive is renamed between them | The job resumes without its earlier results, exit code 0 | Fixed |
| 3 | 3, 7 | A result is closed before each marker, and reopened for appending | It is never saved, but the checkpoint is | Fixed |
| 4 | 5 | `chmod 700` of a checkpoint directory after a commit | The archive keeps 755 | Fixed |
| 5 | 2 | Two jobs at once with one report path | It verifies after the second has failed | Fixed |
| 6 | 3 | 4,096 independent checkpoints, each replaced every 30 s | No commit ever | Fixed |
| 7 | 7 | Parts rewritten in place, with a log, a large marker or two stragglers | A mixed generation replaces a whole one | Fixed |
| 8 | 1 | Nested new directories in a checkpoint | Exit code 123 without a fault, in 6 of 6 runs | Fixed |
| 9 | 3 | A result is replaced while the archive is full | The old precopy is deleted too | Fixed |
| 10 | 1, 3 | A nested result directory is replaced by a file, then a kill | 4 of 6 files lost, exit code 0; deleted directories return | The loss is fixed. Directories deleted shortly before a kill still return |
| 11 | 1, 7 | A checkpoint file is corrupted or purged; two stage-outs share a name | Restore ignores the checksums; one file overwrites the other with exit code 0 | Fixed |
| 12 | 3, 6 | A small file is written once, after the first generation | It counts as the marker, and blocks later commits | Fixed; a termination handler's generation was retested by the author |
| 13 | 5 | An open file for a private directory of the archive | Its partial copy is world-readable | Fixed |
| 14 | 1, 2 | Three attempts of one job | The first report is overwritten; the last verifies with 1 of 111 results | Fixed |
| 15 | 5, 8 | Read-only directories in the archive, without root | Every restart exits with 122 | Fixed |
| 16 | 4, 6, 8, 10 | The batch host dies under live workers | Teardown precedes the signal. Handlers recreate the mount's path on the local disk and write there; the requeued job exits with 121 | Fixed, in 2 nights |
| 17 | 3 | The store is full | No memory for the scan, so no commit | Fixed |
| 18 | 7 | The marker is written before the parts are closed | A bare marker replaces the whole generation | Fixed; retested by the author |
| 19 | 1, 11 | A writer starts a subprocess or syncs, its node dies, COMMAND exits with 0 | Half a file is `ok` under its final name | Fixed |
| 20 | 10 | The batch host dies after the final stage-out | The job was still active after 240 s; nothing is lost | Open: a documented limit of `--no-kill` |
| 21 | 1, 7 | A closed result is still mapped, inherited or reopened | As 3; the restart exits with 0 without it | Fixed if reopened. Otherwise unpublished with a warning, since finding 27 |
| 22 | 8 | A node is cut off, but reaches the archive | Its heartbeat makes every restart exit with 122 | Fixed, in 1 night |
| 23 | 3 | `--checkpoint-marker DONE`, and a `latest` symlink after it | No commit in 22 generations, with a warning | As documented; the warning now names the file that matches no marker |
| 24 | 11 | A node dies between a result's open and its first write | It is reported as partial, but the restart publishes it empty | Fixed, also for files with data; retested in simulation by the author, not the checker |
| 25 | 8 | The old batch host resumes during the requeued job | All new daemons die, probably because the old `srun` ends a step with the same id | Open: Slurm's, and an error; see [batch-host.md](batch-host.md) |

"Fixed" means that the same script passed at 7d05fcf, 997ec2e or 60fa825, or in the second check.

## Suspicions that were wrong

- Changes that keep the size and mtime (mappings, punched holes, truncates), swapped names, hard links and odd
  names all reach the archive.
- A restored file that is renamed, linked or unlinked before its data has arrived keeps its contents.
- Parts that only `_exit` closes are never missing from a marked commit, in 457 observed manifests.
- Of two jobs that start together on one checkpoint directory, one is refused.
- Relative paths, trailing slashes, symlinks, `..`, and `/` as a store path work.

## Review of the changed tests

The changes since cd7a033 to existing tests and fixtures of staging and the job's lifecycle:

| Change | Verdict |
|---|---|
| `read_report` skips the unfinished line; `assert_report_matches` and `assert_staged_out` of test_lifecycle_run assert whether it is there | Stricter |
| test_lifecycle_launcher_loss: `--silence-timeout 15s` | As strict: it was the fixed timeout |
| The same file: "no report" became "no file in the report" | Justified by the initial report. But its `assert_staged_out` asserts nothing about the unfinished line, which it should require. It does now |
| test_staging: waits for a file's line, and expects an unfinished job | Stricter, with the same timeout |
| test_overlapped_stage_out: `sha256sum --ignore-missing`, and a count of verified files | As strict |
| The same file and precopy_test: the precopies' new locations | Justified; leftovers are now sought in the whole archive |
| plan_test: the owner timeout is 40 s instead of 15 s | Justified: it is now a parameter, the waits scale with it, and the 5 min limit is unchanged |
| precopy_test: a rewritten file is copied 3 times instead of 2 | Justified: the interval is now at most 16 s, for P8 |
| precopy_test: the final stage-out may read and write in the control directory | Justified by the journals; a check of renames was added |
| precopy_test: 1 s between two passes | Justified: the sweep is asynchronous; the assertion is unchanged |
| precopy_test: a pass with corrupt reads copies the symlink | Justified: symlinks are now precopied; files are checked as before |
| precopy_test: `EXDEV` for every hidden name; modified precopies at their new paths | As strict |
| `read_tree` lists all directories before it reads their times | Weaker for an unopened directory, whose times may now lag by design |
| `pause_node` accepts a thread in state D | Slightly weaker: it also accepts a thread in disk I/O that has yet to stop |
| Slurm fixture: 60 s instead of 30 s until idle, `cred_expire`, `ReturnToService`, `sched_interval` | Set-up only; `KillWait` is unchanged |
| `SeededFault`, `SimulatedArchive`, `StagingCluster`, posix_archive_test | New interfaces; the seeds, the range of 200 operations and the assertions are unchanged |

## The second check

It began at 87a1713, and each fix was retested on a later build. The machine ran Linux 7.3 and Slurm 22.05.

### Runs

The nights are as above, and 68 of them used `proctrack/cgroup`. New were `--launcher mpi`, `srun --output` into the
store, `--fallback-dir`, and an archive behind a FUSE server that hangs or injects `EIO`, `ESTALE` and `EDQUOT`,
also after a call has taken effect and at writeback.

| Nights | Count |
|---|---|
| Run, on four builds, with 123,139 logged closes | 135 |
| Without a violation of the harness's checks | 118 |
| Finding 31 | 5 |
| Finding 25: exit code 123, the last 1 to 3 results lost, and a new job resumed whole. A fourth such night passed | 3 |
| Finding 35 | 3 |
| Finding 20 | 2 |
| Finding 29, before its fix | 2 |
| The hang's second job could not start, because Slurm had drained the nodes; the fallback had the results | 1 |
| The harness's mistake: `SIGUSR1` to a batch script without `exec` | 1 |

Four of the 118 ran no workers, because of finding 26, and one ended with exit code 125 (finding 35). At 29e010b,
10 of 10 nights with the default launcher had no violation. No restart saw a mixed checkpoint, or lacked a result
that its checkpoint depended on. A `SIGKILL` lost only results of the last 0.2 s.

| On three local daemons | Result |
|---|---|
| 9 archive faults, each during the job, at its end, before a kill and in a restore | 36 of 36 ended with the right archive; the restores showed finding 33 |
| 6 permanent archive faults, with `--fallback-dir` | Every result was in the archive or the fallback, and the checkpoint was whole |
| A worker exceeds the memory cgroup while it writes | Only it is killed, and its file is partial |
| 29 fault-free programs: `multiprocessing`, loggers, `h5py`, `numpy.memmap`, `tee`, redirections, `mpirun` | Finding 30. At 29e010b, 103 of 103 runs exited with 0 |
| 13 unfinished writers under up to 5 endings, and 20 sequences around a killed writer | Findings 27 and 32 |
| A random kill while three nodes append rows between markers | 28 of 28 had whole appends, and at least the marker's rows |
| The first check's scripts | As before, except for findings 21 and 34 |
| The 20 reproducers of the lifecycle, 5 of them in a guest | All pass, at 87a1713 and at 29e010b |

Not run: Slurm together with NFS, the nights on another kernel or Slurm version, and more than a few thousand files.

### Findings

| # | Promise | Trigger | Result | State at 29e010b |
|---|---|---|---|---|
| 26 | 1 | `cd $MAYFLY_ROOT/results; srun worker`, without root; or `srun --output=%t.log` there | The tasks write to `/tmp`, or do not start; exit code 0 | Fixed in two steps: 17 of 21 variants work, and 4 are refused. `--no-preload` still depends on `PATH` |
| 27 | 1, 11 | With a checkpoint, an open `numpy.memmap` or a loop's redirection, and then any early end | The restart replaces a whole file with the half one, in 20 of 20 runs, even if it was reported as partial | Fixed, in 20 of 20 |
| 28 | 1, 3 | A resumed job appends to a result | The earlier attempts' rows are lost; exit code 0 | They are kept in the partial directory, with a warning. The file has only the new rows |
| 29 | 4, 9 | A hung archive and `scancel` | The timeouts add up to 43 s; the fallback gets nothing, and no file is named | Fixed, in 5 nights, also at the time limit |
| 30 | 1 | `with multiprocessing.Pool()` and a log or a mapping; `prog 2> log \| head` | Exit code 123 without a fault, in 5 of 18 runs with a log | Fixed. The first fix let an OOM-killed writer's file replace a whole one |
| 31 | 1, 2 | A finished job is requeued | An empty report replaces the good one, and `verify` fails after exit code 0 | Fixed, in 4 nights |
| 32 | 1, 11 | A worker is killed in its slab of a shared file, and the next one writes another | The file is published with a hole, silently | Published with a warning |
| 33 | 8, 9 | A transient archive fault in a restore | Exit code 122 at once, in 8 of 8 runs | Fixed in two steps |
| 34 | 8 | Two jobs start together on a new checkpoint directory | In 2 of 9 runs, one failed only at its commit | Fixed, in 30 of 30 |
| 35 | 6, 10 | `--launcher mpi` under Slurm with `proctrack/cgroup`, and `scancel` or one node's death | All daemons die; exit code 125. The last results are lost, and a restart resumes whole | Open |
| 36 | 3 | A declared marker is the only state file, beside a log that is never closed | The first generation is never committed, with a warning | As documented |

Also still possible:

- A result is published without a warning if its killed writer had only resized it, had only buffered its append, or
  was a child that stored into an inherited mapping or had inherited a file that others wrote.
- Threads in an uninterruptible call to a hung archive make Slurm drain their nodes under `proctrack/cgroup`, in 2 of 2 nights.

### Review of the changed tests

The changes from 505736a to 87a1713, and those of the fixes to the tests of killed writers:

| Test | Change | Verdict |
|---|---|---|
| test_killed_writers, interrupted_writes_test | Files of synced or crashed writers are partial; those of terminated ones get a warning | Stricter, with exact sets of paths. They had lost all checks of a warning in a report, `verify` and `recover`; such checks are back |
| restart_test | A restart publishes the last closed version, not a synced one; appends use one handle each | Justified by the rules. It now also checks `recover` and the unpublished copy |
| sync_rules_test | A polled close leaves no mark; a later writer leaves `kSuperseded` | Justified: `fsync` is now a separate operation, with its own tests |
| checkpoint_policy_test | The first marker waits 30 s for a log | Justified, and asserted on both sides of the timeout. Finding 36 is the cost |
| precopy_test | The test of an unremovable precopy directory moved to restart_test, and expects a message instead of a failure | Justified: only tests had reached the old path |
| sole_survivor_test | An `fsync` instead of a close, after a first one | As strict: the planted bug is still detected |
| permissions_test | A caller's thread id, later reverted; a constructor's argument | Set-up only |
| recovery_test | The hour of rewrites runs in an otherwise empty tree | Stricter in time, with 72 checks instead of 7; it no longer has other entries |
| test_request_counts | A pause of 1 s before the count | Justified, with the same limit. It waits for a duration, so it may fail on a slow machine |
| test_job_signals | Both process trackers, and two new tests | Stricter |
