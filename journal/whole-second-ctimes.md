# Ctimes in whole seconds

## Problem

Lustre keeps whole seconds. A ctime proves that a file is unchanged only if its second had ended when it was recorded, on the
clock that stamps the archive's files. `staging/archive/change_time.h` has the rule for all its users.

## Input: wait until the second has ended

| Option | Verdict |
|---|---|
| Compare with this host's clock | Wrong if the archive's clock lags |
| Create a file to read the archive's clock | The input may be read-only |
| Wait a second after each `stat` | Needs no clock, but costs a second for each file |
| **A lower bound from the ctimes seen** | Chosen. The archive's clock is at least any ctime that it has shown, plus the steady time since then |

Only a file within a second of the bound waits, and each `stat` of a directory or a file raises the bound. An import examines
names long before it reads data. The worst case is a blocking stage-in whose files were each changed in place later than all
before them, in the order of the listing. Lustre takes times from the writing client, so a ctime counts for the bound only up
to this host's wall clock. That can only lengthen a wait.

The wait comes between the `stat` and the first read, and the attributes are compared again after the last one. So it is not
repeated for a file that keeps changing.

## Copies: compare the contents

A copy's ctime is recorded just after its own write or rename, so in whole seconds it never is proof. Waiting would not help:
the read-back precedes the rename.

| User | With a whole-second ctime |
|---|---|
| A repeated stage-out | Reads the copy once, after the wait above, and caches the checksum |
| A recovery, and the journal of published files | Compare the checksum |
| A restart's check of a large checkpoint file | Reads it if it has the manifest's second |
| A recovery that orders an existing file and a precopy | Takes a tie for a later file, and keeps both |
| The publication of a precopy | Copies again if the mtime has the ctime's second. Otherwise a write would have changed the mtime |

The last row accepts a program that rewrites a hidden precopy within its first second and restores the mtime. Excluding that
would read every result again during the final stage-out. A fractional ctime is taken as exact, although it advances in ticks of up to 10 ms.
