# Restoring the results of earlier attempts

## Problem

A resumed job began with an empty results directory. A program that tests for its file, and creates it if it is missing,
[replaced the earlier rows](bugs/checkpoint-recreated-result-lacks-earlier-bytes.md) with exit code 0.

## Options

Only the last two were built; the others failed on paper.

| Option | Verdict |
|---|---|
| Fail a job that has probed a path and then creates it | `zipfile`'s mode `a` and HDF5's mode `w` make the same calls: a failed `O_RDWR` open, then `O_TRUNC`. So do `[ -f f ] \|\| echo header > f` and `cp`. Ordinary rewrites would fail |
| Stage all results in at the restart | Exact, but each restart reads and writes all results again, and `mkdir results` fails |
| Restore a directory's files when the job creates it | `[ -f a/f ] \|\| { mkdir a; echo header > a/f; }` still loses them |
| Restore on the first lookup only | The first version. Lookups and listings disagreed, which gave two silent wrong results; see below |
| **Restore on the first lookup or listing** | Chosen |

## What restoring on a lookup needs

Each row is a wrong result that the plain idea would have added.

| Case | Rule |
|---|---|
| The kernel looks a name up before `mkdir`, `O_EXCL` and `RENAME_NOREPLACE` | On a hit in the index, the daemon reads the caller's system call. If that is hidden it restores: `EEXIST` is better than a loss |
| `rm f; [ -f f ]`, also beside another node's lookup | The entry's shard binds a token to the name's first file, in the mutation that imports it. A removal sends that request first |
| `rm -rf a; mkdir a; echo >> a/f` | Only the directory that is bound to the token restores its files |
| One attempt renames `rows.tmp`, and the next appends to that name | A file in the checkpoint's control directory names each removed version. It first took effect at once, which [lost renamed results](bugs/checkpoint-renamed-result-vanishes-at-kill.md), and now does with the next commit |
| `mv f old; echo > f; mayfly stage-out` replaces the source of a running import | The stage-out waits for that import |
| A recovery [publishes a file that was just moved](bugs/staging-recovery-restores-deleted-files.md) under both names. A test found this in one of two runs | Results with equal checksums and mtimes are partial if they then change their size without a truncate. A file that had left the stage-out, or changed since its precopy, still returns |
| A log was open at the commit | Its withheld copy is restored with the mark of a dead writer, so it has all bytes and stays partial unless it is truncated |
| The archive's directory has other jobs' files | The index has only the hashes of the checkpoint's result list |

A job that has not resumed pays one test of an empty index for each lookup. A node that has joined reads the index itself.
A result that was [never closed or synced](bugs/checkpoint-unsynced-result-is-not-reported.md) is not restored.

## Listings

Restoring on a listing was first rejected, since the tomography example lists its results and would import all volumes. A listing
left a note instead, and a file that was restored after it and then grew was partial. That guess
[kept a stale result](bugs/checkpoint-glob-misses-restorable-result.md) and [replaced a good one](bugs/checkpoint-listing-omits-earlier-results.md).

| Option | Verdict |
|---|---|
| Merge the index into each listing, and restore nothing | Not built. It needs names on every node, invented inode numbers, and the removals of all nodes. `ls -l` would still import everything |
| **Restore the names, and import data on demand** | Chosen. The store answers lookups and listings from the same entries, so they cannot disagree |

- The names are those of the archive's directory that the index has. So the index still takes 8 bytes for each result.
- A restored file's import is *lazy*: no background work fetches it. That now holds after a lookup too, so `[ -f volume ]` no longer
  reads and writes the volume. Three results of 4 MiB are listed and examined at 100 KiB/s in about a second; one copy would take 120 s.
- A stage-out leaves out a file whose inode is unchanged, whose source is the destination, and whose import has not ended. The last
  condition replaces a comparison of sizes and mtimes: a stage-out that replaces the source ends that import first. The price is that a
  result which the job has read completely is written again, as before.
- A note says that a directory is complete. Nodes that list it at the same moment each send all requests, which are idempotent.
- Python lists its working directory at the first import, which would have failed the job's `mkdir results`. So the first `mkdir` of the
  stage-out's directory, or of an ancestor, succeeds unless a lookup has preceded it.
- A program that merges the archive's listing as a set, as the example does, is unaffected. One that adds the two counts now counts each result
  twice, as it did for those that it had asked for. No store can tell it from one that relies on the listing alone.
