# An independent check of a night's results

The checker wrote none of the code. Its labels, of findings and of test changes, are model-labelled: no person
has confirmed them. The last nights ran at 997ec2e, and the last scripts at 60fa825. "Open" means that the last run of its script failed.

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

## What was run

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
| 3 | 3, 7 | A result is closed before each marker, and reopened for appending | It is never saved, but the checkpoint is | Its bytes are saved, in the partial directory |
| 4 | 5 | `chmod 700` of a checkpoint directory after a commit | The archive keeps 755 | Fixed |
| 5 | 2 | Two jobs at once with one report path | It verifies after the second has failed | Fixed |
| 6 | 3 | 4,096 independent checkpoints, each replaced every 30 s | No commit ever | Fixed |
| 7 | 7 | Parts rewritten in place, with a log, a large marker or two stragglers | A mixed generation replaces a whole one | Fixed |
| 8 | 1 | Nested new directories in a checkpoint | Exit code 123 without a fault, in 6 of 6 runs | Fixed |
| 9 | 3 | A result is replaced while the archive is full | The old precopy is deleted too | Fixed |
| 10 | 1, 3 | A nested result directory is replaced by a file, then a kill | 4 of 6 files lost, exit code 0; deleted directories return | The loss is fixed; directories not retested |
| 11 | 1, 7 | A checkpoint file is corrupted or purged; two stage-outs share a name | Restore ignores the checksums; one file overwrites the other with exit code 0 | Fixed |
| 12 | 3, 6 | A small file is written once, after the first generation | It counts as the marker, and blocks later commits | Fixed, except for a termination handler's generation |
| 13 | 5 | An open file for a private directory of the archive | Its partial copy is world-readable | Fixed |
| 14 | 1, 2 | Three attempts of one job | The first report is overwritten; the last verifies with 1 of 111 results | Every report is kept; the last still lists one attempt |
| 15 | 5, 8 | Read-only directories in the archive, without root | Every restart exits with 122 | Fixed |
| 16 | 4, 6, 8, 10 | The batch host dies under live workers | Teardown precedes the signal. Handlers recreate the mount's path on the local disk and write there; the requeued job exits with 121 | Fixed, in 2 nights |
| 17 | 3 | The store is full | No memory for the scan, so no commit | Fixed |
| 18 | 7 | The marker is written before the parts are closed | A bare marker replaces the whole generation | Fixed; retested by the author |
| 19 | 1, 11 | A writer starts a subprocess or syncs, its node dies, COMMAND exits with 0 | Half a file is `ok` under its final name | Fixed for the subprocess. After `fsync` the file keeps its name, with a warning and a marked report line; retested by the author, not the checker |
| 20 | 10 | The batch host dies after the final stage-out | The job was still active after 240 s; nothing is lost | Seen once |
| 21 | 1, 7 | A closed result is still mapped, inherited or reopened | As 3; the restart exits with 0 without it | Fixed |
| 22 | 8 | A node is cut off, but reaches the archive | Its heartbeat makes every restart exit with 122 | Fixed, in 1 night |
| 23 | 3 | `--checkpoint-marker DONE`, and a `latest` symlink after it | No commit in 22 generations, with a warning | As documented; the warning now names the file that matches no marker |
| 24 | 11 | A node dies between a result's open and its first write | It is reported as partial, but the restart publishes it empty | Fixed, also for files with data; retested in simulation by the author, not the checker |
| 25 | 8 | The old batch host resumes during the requeued job | All new daemons die, probably because the old `srun` ends a step with the same id | Seen once |

"Fixed" means that the same script passed at 7d05fcf, 997ec2e or 60fa825.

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
