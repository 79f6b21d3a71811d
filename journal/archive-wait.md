# How long the final stage-out waits by default

## Problem

The default timeout of 15 minutes gave up the only copy of a result although nothing forced it to. Making the timeout infinite
everywhere is wrong too, because several waits share it.

| Wait | Default | Why |
|---|---|---|
| For the archive, with a known end | Until 5 s before it | The allocation is the only real limit |
| The same, without one | Until `SIGINT` or `mayfly down` | The store then lasts as long as its user wants |
| The same, after a termination signal | 15 minutes | `SIGTERM` does not abandon the data, since schedulers repeat it. `timeout 1h mayfly run` would never return |
| With `--fallback-dir` | 15 minutes, or half of the time left | An infinite wait would never reach the fallback, and the fallback loses nothing |
| After the fallback has failed too | As without one | Otherwise naming a fallback would make the default less safe |
| For a checkpoint's last commit | Half of the time left, or 15 minutes without a known end | The results come next, and the uncommitted files are then saved as partial, with the full wait |
| For the report, the cleanup, and the restore at the start | 15 minutes | No result depends on them |

A hang in the archive of one stage-out now delays the others until the job's end, where it took 15 minutes. They were already
given up with it, because hung calls keep the staging threads.
