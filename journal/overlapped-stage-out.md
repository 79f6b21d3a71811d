# Overlapped stage-out: precopies in one hidden directory

## Problem

A verified stage-out moves each result twice, and the job waits for all of it at its end. Copying
earlier is easy. The difficulty is that the job may still rewrite, rename or delete anything, and that
a node may die with copies that nobody else knows about. The archive must end up exactly as after a
blocking stage-out.

## Options

Only the bold ones were built; the others were rejected by reasoning.

| Where the copies wait | Assessment |
|---|---|
| Next to their destinations | The directories must exist early. A renamed directory then leaves a stale one, which cannot be told from a directory that the user had before. Finding a dead node's files needs a walk of the archive |
| **One hidden directory, with a subdirectory for each node** | Renames in the store cost nothing, and cleanup is the removal of one tree. The price is a rename across directories. A file also gets the group, default ACL and striping of that directory and not of an existing destination subdirectory |

| Who knows that a copy is verified | Assessment |
|---|---|
| The inode | It survives a node, but stage-out would have to write to a store that may be full or read-only |
| The copy's name | It survives everything, but finding the checksum needs a listing of the archive, and published files have no such name |
| Equal size and mtime, as in rsync | Proves nothing about the contents. The seeded test restores both after each write |
| **A bounded table on the file's primary** | A death costs that node's share of the copies again. The same kind of table lets a repeated stage-out skip files |

| How files are found | Assessment |
|---|---|
| An event at each last close | An inode does not know its path, so every intermediate would need a lookup of its ancestors |
| **Repeated walks with the existing job tree** | No new protocol, and faults are already handled. The delay between walks grows with the tree |

## Smaller decisions

- **Two renames for each precopy.** A direct rename to the final name would escape the rule that a
  successor unlinks its predecessor's temporary file: a paused node could publish an old version late.
- **The client creates the directory.** My first plan let the coordinator do it, but a coordinator that
  pauses before `mkdir` would create it again after the final stage-out.
- **The final stage-out waits for the running pass.** Cancelling it would discard a nearly complete
  copy of a huge file.
- **A full table evicts a neighbour of the new key.** With first-in, first-out, a repetition in the same
  order would evict each entry just before it is needed.
- **`--files-from` runs one job for each 512 KiB of paths**, so that no daemon holds the list.
- **Patterns of `mayfly run` belong to the preceding transfer.** Otherwise `--include '*.tif'
  --exclude '*'`, meant for the input, would silently drop the results.
- **SHA-256 reads the file from the store a second time.** Digests of chunks do not combine, and reading
  the archive a third time would cost its bandwidth.

## What the tests found

- 1,000 seeds, each with a random application and one node or network fault, passed at the first
  attempt. The first 30 detect both planted bugs: ignoring the version, and keeping the directory.
- A dry run replaced an existing report with one that had no real checksums. The comparison with rsync
  (65 rule lists and 7 list files, in both directions) found no difference.
- Lists with CRLF, byte order marks and blank lines give the same result. A trailing space is ambiguous:
  a path with one fails by name, and a pattern with one is refused, because it would silently match nothing.

## The default

Against a slow archive, blocking staging is slower than no store at all: 34.4 s against 31.2 s, because
of the read-back. Overlapped staging takes 23.0 s. On the main job, with no computation and an archive on
tmpfs, three alternating runs took 8.51 s (the first on a new VM), 3.45 s and 3.44 s overlapped, and
5.46 s, 3.83 s and 3.67 s blocking. So overlapped staging is the default.
