# Archive faults at the end of a job

## Problem

With the archive unusable for 10 s at the end of a job, both attempts of the final stage-out were over
in 0.1 s, and teardown discarded the only copies. With its mount missing, the stage-out wrote and
verified the files in the empty local directory, and succeeded. The daemons had a second, simpler
version of the stage-out, with one attempt.

## One implementation for two processes

`mayfly run` blocks on a socket; a daemon runs coroutines. Only the last option was built.

| Option | Assessment |
|---|---|
| Run the blocking client on a thread of the daemon | The simulator could not run it: the client advances simulated time itself |
| Retry inside each worker | Every directory step needs its own loop, and repeating one call is wrong: an `fsync` after `EIO` succeeds without the data |
| A state machine that returns actions | Five nested loops would become explicit states |
| **One coroutine over a `StageOutDriver`** | The blocking driver's tasks never suspend, so they need no executor. Each simulated test runs with both drivers |

## What a retry copies

Repeating the whole transfer is simple, but a round during an outage then reports as failed what the
previous round had verified. So each transfer has a ledger that keeps the best record for each path,
and a retry selects the failed paths. Eight million paths do not fit into a small daemon: the records
stay in temporary files, a merge holds 512 Ki hashes at a time, and a selection above 8 MiB is replaced
by its directories.

`EIO` means lost data if the store returns it, and an outage if the archive does. Records had only a
message, so `Attempt::call_archive` now gives archive faults their own code.

## Recognizing the mount

| Option | Assessment |
|---|---|
| Device number, `f_fsid` | Differ between nodes, and change at a remount |
| A marker file | Remains after `SIGKILL`, cannot be created in a full archive, and vanishes if the job removes its old results |
| Mount point and type alone | Refuses an NFS server that is also a node, and accepts each node's own `/tmp` |
| **Mount point and type, or the inode number; never two kernels' local file systems** | Built |

A check that is cached for a second would let whole files be written and verified below the mount. So
each call that uses a path makes one `statx` with `AT_STATX_DONT_SYNC`, and the full check runs only if
the device or inode number has changed. A node without the mount refuses work, which its sender then
does. Otherwise that node's share of the files would fail until the timeout.

I first left the report out of the check. The test with an unmounted tmpfs found it in the local
directory.

## A hung archive

Calls that hang refer to their coroutines' frames, so they cannot be abandoned, and they keep their
threads, buffers and window slots. Fallback transfers therefore have their own threads and pools. A dry
run on those names the files that the hung job never reached.

I expected timeouts around the report and the summary to be enough. They were not:

| Finding | Remedy |
|---|---|
| Updating the plan checked the report's path, and blocked for the whole 120 s of the test | It is checked only at the start |
| The summary file stayed open, and closing a FUSE file waits for the server, also at exit | It is opened again at the end |
| A thread that writes to a frozen file system cannot be killed, so its process cannot be reaped | `mayfly run` writes these files in a child process, and a supervisor stops waiting for a killed data process that uses no CPU time |

### A hang and a cancellation together

With `KillWait=30`, a cancelled job on a hung archive saved nothing in its fallback directory and lost 80 closed
results. I had given each operation its own wait of at least 10 s. The drain's end, each `--stage-out` and each
checkpoint waited in turn: 43 s with `--archive-timeout 3s`.

| Option | Assessment |
|---|---|
| A deadline at half of the time that is left when the stage-out starts | Diverts a healthy stage-out that needs 60% of that time |
| Skip the archive after a hang, always | Without a fallback, the attempt is the only chance of a second, healthy archive |
| Count a stall from before COMMAND's end | Not built: the drain's progress counter does not tell an idle drain from a hung one |
| **With a fallback: sum all waits, skip the archive after the first hang, and lower the minimum to 2 s in the job's last minute** | Built. The default grace period can leave only 10 s. A wrong verdict costs a copy from the fallback, and no file |

The fallback also gets the files that have unpublished precopies, in no particular order. A result set that it cannot
take within the remaining time can therefore still lose its newest files.

`mayfly run` could not be reaped when lookups hung too, because it tested whether the report is a stream before it
forked. The child does that now. The earlier tests missed it: `fsfreeze` blocks only writes, and a request that a stopped
FUSE server has not read can be killed.
