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
| Publish it, with a warning and a `warning` field in the report | Built first, and replaced: half a file kept its name, with exit code 0 |
| The node announces that the handle is open, and its close waits for the withdrawal | **Chosen.** One message for a handle's first fsync, and one for its close |

The first option was wrong about the FLUSH: it need not be known to be the last. It withdraws the announcement, and
if the handle is still there 200 ms later, the node announces it again. That also covers `( step1; step2 ) > result`
and deferring writers, which never announced anything. A file that is closed within 200 ms without an fsync sends no
further message, and is the only one left whose close can be unconfirmed.

"A COMMAND that has succeeded vouches for its files" went too: `srun` exits with 0 after a node's death. A job that
kills its own logger then ended like one that leaves it running, with a partial log and exit code 123.

That was wrong. The independent check found that `with multiprocessing.Pool()` kills idle workers, in a race: 5 of 18
fault-free jobs with a log failed, and 1 of 18 had its flushed `numpy.memmap` volume called partial. So did
`prog 2> log | head -1`. The next section has the rule that replaced it.

Unconfirmed closes still get their names after a successful COMMAND. Refusing them would fail a job whose node died
just after a real close. Removing them takes a round trip in the close of every small file, which was not measured.

## Termination requests and crashes

| After a successful COMMAND, a killed writer's file gets its name | Outcome |
|---|---|
| Unless the store has lost a node, which is when `srun` exits with 0 wrongly | Built, and removed. The half file of an OOM-killed worker replaced a whole one with exit code 0, and any earlier node loss failed a job with a `Pool` log |
| If every signal was `SIGTERM`, `SIGINT`, `SIGHUP` or `SIGPIPE` | **Chosen**, for the final checkpoint commit too. One flag in the inode; `Attributes` has no spare byte, so `WriteInterruption` got more values |

The mark freezes `sync_count`, so an overwrite of equal size would look like the committed version. The final scan
adds `registration_count` to it.

A FLUSH blocks the dying process, so the mount always knows the signal. The end of a preload session does not:

| Source of the signal | Outcome |
|---|---|
| `/proc` | Tried first. The parent may have reaped the process |
| `SO_PEERPIDFD` and `PIDFD_GET_INFO` | **Chosen** as the second. It needs Linux 6.16, and no descriptor for each session |
| Signal handlers in the library | Not built. Programs would see them: Python installs its `SIGINT` handler only over the default |
| Neither works: assume a crash | Not built. Fault-free jobs would fail in a race |
| Neither works: assume a termination request | **Chosen.** A crashed writer's file can then get its name, but always with the warning |

## One rule for clearing

Any other node's write and close cleared a lost or unconfirmed writer, so the surviving ranks of a shared file hid a
dead one. Every death now advances the inode's count, and only a handle that was opened after the last one clears
the marks. This replaced three rules.

That was still silent for successive workers that write slabs of one volume: the next worker's close cleared the mark
of a torn slab, and so did `h5py.File(f, "a").close()`. The store cannot tell that from a retry that repairs the file.
Keeping the mark would fail every job that retries a worker, and tracking byte ranges would not show what the dead
worker had yet to write. So the file counts as closed, and keeps a warning until a truncate to 0.

## Deaths that send no FLUSH

| Case | Outcome |
|---|---|
| A dirty mapping without a descriptor | The kernel writes it back before the process can be reaped, so each writeback checks the openers that have closed a descriptor. It reads the link `exe` first: `statm` takes a reference to the memory, and as the last one would make the daemon wait for its own writeback |
| The same, at the RELEASE | Not built. That request is asynchronous, and races with the parent's `wait`. A closed file whose stores have all been written back counts as complete |
| The same, just after the process has started threads | Missed in 10 of 10 runs on Linux 7.3 when the kill followed eight new threads at once, and in 0 of 10 after 240 ms. The memory is probably released after the process is gone. `PIDFD_GET_INFO` has the exit code there; not built |
| A container | Already seen: the kernel translates the ids of descendant PID namespaces |
| A process outside the daemon's PID namespace | Its requests have thread 0, and nothing else in them shows a signal. Refusing its writes with `EPERM` was built and removed: it broke a daemon in one container that serves programs in another, to detect what no other file system detects. Its file has exactly the acknowledged bytes |
| `worker \| gzip > f` | Nothing is owed. `gzip` reads an end of file and closes a valid file, and no file system can know that more was meant. The shell can, with `pipefail` |

## Whose stores a writeback has

A mapper that is killed after its pages were written back sends no request at its death. So the daemon must know who has stored.

| A writeback belongs to | Outcome |
|---|---|
| Every process with a mapping | Removed. A terminated reader failed another process's complete result |
| The opener of the file's handles, if there is only one | Removed. It missed a child with an inherited descriptor, and any mapper beside an idle opener |
| The only process that reports a writable mapping | **Chosen.** Together with exact reports, 10 of 10 kinds of death in `test_killed_mappers.py` are seen. Before, 0 were with `SIGTERM` and 2 with `SIGKILL` |
| The process whose page table has the dirty bit | Not built. The kernel clears that bit before the request, and every page of a new mapping counts as soft-dirty |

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

## Which version of an open result is published

A commit saved every open result without unsynced writes. A restart published those, although the final stage-out had
reported them as partial. `recover` published none, although some had only been reopened. Both now publish exactly
the versions that a close has followed, which the writers report when they are polled.

A result that is reopened at once is never found without unclosed writes. If those are all appends, the node reports
the offset of the first, and the commit saves the bytes before it. After any other write the closed version no longer
exists. Refusing the commit then was rejected: one file that is always being rewritten would block every checkpoint.

## A FLUSH is not the close of a result

"A close has followed" was wrong as the test for publishing. `numpy.memmap`, `for ...; done > out`, `exec 3> out`
and `subprocess.run(stdout=f)` all close a duplicate and write on. In 20 of 20 runs a restart replaced the archive's
file with half of one, with exit code 0. A finished result that a child has inherited sends the same requests.

| Option | Outcome |
|---|---|
| Publish it with a warning, if the name is free and the final stage-out has not begun | Not built. A resumed program that skips existing results would keep half a file |
| Distrust every file with a writer | Not built. It would also withhold a closed result that has only been reopened |
| A poll counts a handle's writes as unclosed until its release | **Chosen.** No new message or field. The first append is now tracked for each handle, because a RELEASE can follow the next handle's append |
| A failed line in the resumed job's report | Not built. After `program > out.tmp; mv out.tmp out`, no attempt would ever replace that line |
| A line with a warning for the unpublished file | **Chosen.** A later attempt's line for the result replaces it |

The cost: a finished result that is still mapped or inherited at the last commit does not get its name. The restart
and the report say where it is. If unsynced writes have followed, nothing is saved, and only the restart names it.
