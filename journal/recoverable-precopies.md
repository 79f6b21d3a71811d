# Precopies that survive the job

## Problem

Precopies had random names in one hidden directory, and only the daemons' memory knew what they were. A
cancelled job deleted them, and a killed one left them useless. They got the group of the wrong directory, and
each needed a rename across directories. The passes came from a thread of `mayfly run`, so they stopped with the
batch host. At 8 million files their delay was 800 s, and a full table silently ended all precopying.

## Options

Only the bold ones were built. This replaces the first table of overlapped-stage-out.md.

| Where a precopy waits | Assessment |
|---|---|
| One hidden tree that mirrors the destination | Right for new directories, but an existing subdirectory has its own group, ACL and layout |
| Beside its destination, with the directories created early | A job that skips existing scan directories would skip unfinished ones, and a renamed directory stays behind |
| Under its final name in a hidden directory | One rename would publish a whole scan, but existing directories need the other form as well |
| **Beside its destination; a missing directory has a hidden stand-in, named after its inode** | One rule for both. A rename in place costs nothing. A move or a `chmod` costs another copy, because inheritance is fixed at creation |

| Who knows its name | Assessment |
|---|---|
| The hidden name itself | A name may already have 255 bytes |
| Extended attributes | Many archives have none, and recovery would walk the whole archive |
| An annotation in the store's inode | It survives a node but not the store, and needs a writable store |
| **A journal for each node, with group commit** | Two more `fsync` for each batch. The absence of the file is the record of a removal |

| How `recover` knows a live job | Assessment |
|---|---|
| Connecting to the daemons | With fixed `--ports`, the next job answers |
| A heartbeat | A suspended job has none |
| `flock` | Lustre's `localflock` succeeds everywhere, and a dead NFS client keeps its lock |
| **Both, on all five holders of the plan** | With the leader alone, a failover would leave a gap. The open file keeps the archive's mount busy |

The table now counts as the store's metadata beyond an eighth of staging's budget. A pass asks the local primary
for each inode's version, because a `stat` would take a delegation and evict the applications' entries.

## Wrong guesses

- I expected the final stage-out to remove leftovers at its end. That changes the mtimes that it has just set,
  and fails in read-only directories, so each directory does it before it is finished.
- The first estimate of the backlog waited behind the pass whose backlog it measured, in the same pools. It
  then ignored a changed end time for two minutes.
- With batches of 32 files, a pass over 800,000 unchanged files kept one core busy on average. Passes now send 256.
- The independent check (night-check.md) found several ways in which recovery's rule "an existing file with a
  newer ctime wins" and the sweep lost a precopy silently.

## After the independent check

| Fault | Options, with the chosen one in bold |
|---|---|
| A `chmod` made last night's file look newer | Comparing its mtime with the job's start would replace a later job's `cp -p`. Inode numbers do not survive a copy of the archive. **The size and mtime of what was there**, at one `stat` for each precopy of a job with checkpoints; a loser is kept |
| A missing precopy directory counted as published | Requiring the results to exist would fail after a move to tape. A marker for "published" needs space in a full archive. **A link for "not published"**, whose removal needs none |
| A full archive lost a replaced file | Keeping everything after a failure never frees space. Keeping what still has a name leaks beside one open log. **The 4,096 lowest hashes of the failed paths**, reseeded in each pass |
| Deleted directories returned | **The `rmdir` is repeated, and recovery compares the passes of a file and a directory.** I assumed that a directory's primary always walks it; a test showed otherwise, so other nodes ask the store |
| A reopened result was not saved | The store cannot tell a `close` from an `fsync`, and FUSE reports a `close` for each inherited descriptor; a further attribute was not tried. **A commit saves synced contents beside the last closed version**; only a restart gives them the name |

## The journals outlive the report

The coordinator removed the journals at the end of its walk, before `mayfly run` wrote the report. The seeded test
killed a job in between: all 24 results were in the archive, but the restart's report listed only 20 of them. The
removal is now a job of its own, after the report. If it fails, the job warns and its exit code stays.
