# Killing whole jobs at seeded moments

## Problem

The simulator kills nodes, but it has no processes, signals or kernel that closes a dead process's files.
`tests/cluster/checkpoint/test_interrupted_jobs.py` covers those with 7 faults, 4 checkpoint layouts, and a fast and a slow
archive. The job logs each step outside the store.

## Design

- A fault follows a seeded *count of logged events* and a short delay. A seeded time would meet only
  bring-up on a busy machine.
- The job waits at one generation until the archive shows it. Otherwise a drain that commits nothing would pass.
- The restart does not compute the results of restored generations again, so one that a commit has left out
  is missing at the end.

## Findings

The first 28 seeds passed. Of 336 seeds, 13 failed. No closed result was lost in any, and none with `SIGKILL`
of all processes at once or with `SIGUSR1` failed.

| Seeds | Symptom | Cause |
|---|---|---|
| 7 | A shared file is committed with parts of two generations, or half of the first | COMMAND died while the daemons lived. The kernel's close counts as a sync |
| 1 | Rewritten parts are committed with the previous marker | The job paused for only 20 ms after its one marker, so no two scans saw it as the newest file |
| 5 | Exit code 0, and a report that does not verify | The test was wrong. `SIGTERM` arrived between the job's last log line and its exit, and such a job counts as unfinished |

## Rules that were considered for the first two

| Rule | Why not |
|---|---|
| After a failure, keep the committed version of a file that was rewritten in place | Loses the checkpoint of a signal handler. The torn state is also committed earlier, as a pause, during the grace period |
| After a failure, take any new small file that is older than a truncated one for a marker | Refuses a first checkpoint of `config.json` and an HDF5 file, which is truncated at its close |

The store now knows that a close came from a killed process. The second is inferred from a small file that is
newer than the first version of an overwritten one (checkpoints.md). The test has no expected failure.
