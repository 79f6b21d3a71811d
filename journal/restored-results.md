# Restoring the results of earlier attempts

## Problem

A resumed job began with an empty results directory. A program that tests for its file, and creates it if it is missing,
[replaced the earlier rows](bugs/checkpoint-recreated-result-lacks-earlier-bytes.md) with exit code 0.

## Options

Only the last one was built; the others failed on paper.

| Option | Verdict |
|---|---|
| Fail a job that has probed a path and then creates it | `zipfile`'s mode `a` and HDF5's mode `w` make the same calls: a failed `O_RDWR` open, then `O_TRUNC`. So do `[ -f f ] \|\| echo header > f` and `cp`. Ordinary rewrites would fail |
| Stage all results in at the restart | Exact, but each restart reads and writes all results again, and `mkdir results` fails |
| Restore a directory's files when the job creates it | `[ -f a/f ] \|\| { mkdir a; echo header > a/f; }` still loses them |
| Also restore on a listing | The tomography example lists its results, and would import all volumes. A program that adds the archive's listing, as the manual asks, would count them twice |
| **Restore on the first lookup** | Chosen. A job that does not ask sees what it saw before |

## What restoring on a lookup needs

Each row is a wrong result that the plain idea would have added.

| Case | Rule |
|---|---|
| The kernel looks a name up before `mkdir`, `O_EXCL` and `RENAME_NOREPLACE` | On a hit in the index, the daemon reads the caller's system call. If that is hidden it restores: `EEXIST` is better than a loss |
| `rm f; [ -f f ]`, also beside another node's lookup | The entry's shard binds a token to the name's first file, in the mutation that imports it. A removal sends that request first |
| `rm -rf a; mkdir a; echo >> a/f` | Only the directory that is bound to the token restores its files |
| One attempt renames `rows.tmp`, and the next appends to that name | An empty file in the checkpoint's control directory names each removed version. It takes effect at once, as a removal on a disk does |
| `rm -f *.csv; echo >> f.csv` | A listing leaves a note in the store. A file that is restored after it, and then changes its size without a truncate, is partial |
| `mv f old; echo > f; mayfly stage-out` replaces the source of a running import | The stage-out waits for that import |
| A recovery [publishes a file that was just moved](bugs/staging-recovery-restores-deleted-files.md) under both names. A test found this in one of two runs | Results with equal checksums and mtimes are treated as after a listing. A file that had left the stage-out, or changed since its precopy, still returns |
| A log was open at the commit | Its withheld copy is restored with the mark of a dead writer, so it has all bytes and stays partial unless it is truncated |
| The archive's directory has other jobs' files | The index has only the hashes of the checkpoint's result list |

A job that has not resumed pays one test of an empty index for each lookup. A node that has joined reads the index itself.
A result that was [never closed or synced](bugs/checkpoint-unsynced-result-is-not-reported.md) is in no list, so nothing changes for it.
