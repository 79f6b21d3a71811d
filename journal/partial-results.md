# Results that may be incomplete

## Problem

Four kinds of files were `ok` with a warning, and verified: those of terminated writers, those that a later writer had
changed after a death, a resumed job's `>>`, and results that a terminated attempt had left open. A script sees only the exit
code. The opposite fault existed too: after a kill, a temporary file that the resumed job wrote again and renamed failed that job.

## Decision

Each of them is partial, and `--allow-unclosed` is the only way to publish it. The signal and COMMAND's exit code no longer matter.

### Telling an abandoned temporary file from a missing result

Both are open at the commit. Only the resumed job's behaviour differs: it creates the temporary file's path again.

| Option | Verdict |
|---|---|
| Guess from the earlier attempt: a close of some descriptor, the size, how it ended | The old way. It erred in both directions |
| A later report line with a later mtime | Misses `out.tmp`, which never gets a line, and `cp -p`. It remains as a fallback for a node's death |
| Restore the open results into the store, marked as interrupted | Exact, and would also continue `>>`. Not built: a program's `mkdir results` would fail, and the files would collide with stage-ins |
| Record its first path in each inode | Not built: it costs every create, and a create does not have its directory's path |
| **The nodes watch the withheld paths** | Chosen. Without a withheld result, a create tests one empty map |

The leader dismisses a copy by renaming it. A carried line already ends with its copy, so no format changes, and the fact
outlasts a kill of the resumed attempt. The pattern is applied at the restart instead of the precopy, because a user learns
that it is needed from a failed restart.

The first version resolved withheld results only after a restore. A job that was preempted before its first commit then
failed for its open files although it started afresh, so such a start now dismisses them all.

A result with unsynced writes had no precopy at all, and only a message named it. It is now copied once, so that it is withheld.

### Which open files a commit needs

Every open precopy was withheld, also that of a file which the job [opened after its last commit](bugs/checkpoint-file-opened-after-commit-is-withheld.md).
Only the last option was built.

| Option | Verdict |
|---|---|
| The pass after COMMAND copies no open file | Misses a commit whose passes ran but whose manifest was not written, and the passes of a warning signal |
| Compare the copy's own pass with the commit's | A later pass replaces the copy of a file that was open at the commit, which would then not be withheld |
| **Look for a line of the commit's passes among those since the last closed version** | Chosen. The journal keeps the lines of replaced precopies. It first compared only paths, which missed a renamed file |

### Results that were never synced

They had no precopy, because `mkstemp` names would fail every restart. Only the last option was built.

| Option | Verdict |
|---|---|
| Withhold them | Fails each restart of a program whose temporary files or logs have random names |
| Copy them, and restore them as partial on a lookup | Each commit waits for every volume that is being written. `[ -f result ] \|\| compute`, which was right, would skip the task and fail. A listing would restore temporary files |
| **An empty placeholder, which is named and never restored** | Chosen. The rule for continuations below then makes an append, an update or a file whose start is not written partial |

Placeholders have a directory of their own, since that rule applies to every file of a directory with withheld copies.

### Telling a continuation from a replacement

This now applies only to the results that are not [restored](restored-results.md).

One bit said that the creator had not used `O_TRUNC`. Failing all such files was rejected without a trial: `cp`, `mkstemp`,
`MPI_File_open` and Fortran's `open` all set it, and a restart often repeats an output step. The inode now has a `FileOrigin`.
A file is partial if earlier bytes would have survived on a persistent disk: it began with an append, or it is shorter than the
file that it would have overwritten. The same holds for `O_RDWR | O_EXCL` with another mode than that of `mkstemp`, which is
[h5py's mode `a`](bugs/checkpoint-hdf5-append-replaces-result.md). A program that finds the file missing and creates it by other
means cannot be told from one that replaces it. Unless it uses `O_TRUNC`, the earlier file is kept, with a warning.
