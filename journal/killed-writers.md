# Files whose writer died before closing them

## Problem

The kernel closes the files of a process that dies from a signal, and the daemon those of a preloaded one. Both
looked like a close. In 7 of 336 seeds of `test_interrupted_jobs.py`, a shared checkpoint file was committed with
parts of two generations, and the test had to tolerate truncated results under their final names.

## Recognizing the death

| Option | Outcome |
|---|---|
| `PF_SIGNALED` of the thread that sends the FLUSH | Not built. The siblings of a thread that calls `exit` get the flag too, and any of them may close the descriptors |
| `exit_code` in `/proc/TID/stat` at every FLUSH | Not built. From the kernel's locking as we know it, reading that file waits for `exec_update_lock`, under which `execve` closes descriptors: a deadlock with that FLUSH |
| `statm` first, and `stat` only for a thread that has no memory left | **Chosen.** An exiting thread releases its memory before its descriptors |
| `/proc` at the end of a preload session | Only the fallback, for `exec` and direct exits. The parent may have reaped the process by then |
| A flag in the session's shared memory, set by `exit` and `_exit` | **Chosen.** No system call |

A FLUSH does not tell the last close from that of a duplicate. So each handle keeps the processes that have
modified through it since its last fsync, and a close removes none: a process that has really closed the file
sends no FLUSH when it dies. The FLUSH of a killed process that never wrote is neither a mark nor a sync.

The mark is a `SetAttributes` request ahead of the close, so the sync reports are unchanged.

## What the first design missed

- **Other ranks' closes.** Any close on a node counted as a sync of all its writes to the file. An idle rank
  that dies first would have made the torn state look synced until the writer's own FLUSH. Now only a handle that
  has modified the file, or the last one, syncs it.
- **"A later close after a write clears the mark"** lets the surviving ranks of a shared file clear it. The
  handle must have been opened after the last death, which the inode counts.
- **Passing over.** After 30 s an unsynced file kept its committed version beside the other ranks' new files. That is
  now refused for a dead writer's file, unless it has grown as a log does.
- **`worker > result` under the preload library** left an empty result. The shell's placeholder was reopened on the
  mount as "written by the shell", so the death of the worker marked nothing.
- **A child's close.** Any subprocess closed the inherited descriptor, which counted as a sync, so a later death of
  the node left no lost writer. The FLUSH of a process that never wrote is now no sync while a writer has yet to
  close, and the preload library makes a reopened file unsynced again.
- A session's end dropped a close that had been submitted without waiting, which would have marked a closed file.

## Cost

`strace -c` of the writer's daemon and `mayfly_node_requests_served_total` of both nodes, for 1,000 times create,
write of 100 bytes and close by one process. Two runs of each.

| | Before | After |
|---|---|---|
| Mount: requests | 4,039 and 4,039 | 4,035 and 4,039 |
| Mount: the daemon's calls on `/proc` | 0 | 1,003 and 1,004 `pread`, 6 and 8 `openat` |
| Mount: the daemon's other calls, without polling | About 34,000 | About 34,000 |
| Preload library: requests | 3,035 and 3,035 | 3,035 and 3,034 |
| Preload library: calls on `/proc` | 0 | 0 |

A thread that the daemon has not seen for 2 s costs five more calls. Opening `statm` at each close would cost three
in place of one.

## A node that dies just after a write

Writes to the first chunk are announced as unsynced only after 200 ms, and a deferring writer never announces them,
so that a close waits for no message. An eviction within that time counted as a close.

The primary cannot decide this without a message that the close waits for: a node that dies just before its close
and one that dies just after it have sent the same. But the primary does know that the registration has not ended,
which a close does within a round trip. Such a file is now *unconfirmed*, unless a poll had found it synced. That
adds no message.

| Treatment | Outcome |
|---|---|
| As `has_lost_writer` | Not built. A job that survives a node's death would fail for files that were closed |
| As a killed writer | Right for results: partial only if the job did not finish. But a checkpoint with a marker would be committed *without* a closed part |
| The same for results; a checkpoint includes the file once the program has gone on | **Chosen** |

The returning node's close now changes the inode's version. That hid the planted bug `overwrites_not_fenced` from
its test, which now reads before the close as well.

## A death after an fsync

The night check (finding 19) synced half of a file, killed its node and let COMMAND succeed. The half got its final
name in silence. So did the files of killed and unconfirmed writers, and a synced one carried no mark at all.

| Option | Outcome |
|---|---|
| Treat it as partial | Not built. A close after an fsync waits for no message, and a FLUSH does not tell the last close from that of a duplicate. So closed files would lose their names, and fail a job that has survived |
| Make every close wait for the primary | Not built. It costs a round trip for each file |
| Publish it, with a warning and a `warning` field in the report | **Chosen.** Readers of version 1 ignore the field |

The new state `kAfterSync` affects nothing but the warning. Through the mount, a close after an fsync now reads
`/proc` like any other close of a writer.

## A partial file that a restart published

A commit saves the results with an unconfirmed close, because the program may rely on them. If COMMAND then failed,
the final stage-out reported them as partial, and the restart published their precopies (finding 24). The first fix
left out empty files only, and missed that the last pass also copied them, as open files.

| Option | Outcome |
|---|---|
| The final stage-out unlinks the precopy | Not built. Only the node that made it knows it, and that may be dead |
| The final stage-out publishes what a commit has saved | Not built. A failed job would give half a file its name |
| The journal marks the precopy, and the final stage-out leaves the file `unfinished` | **Chosen.** Recovery keeps the precopy as unpublished, and names it |

Such a precopy no longer replaces that of the last closed version. The cost: if the file was in fact closed within
a round trip of the node's death, the resumed job lacks it until the user moves it from the partial directory.
