# Reports of jobs that did not finish

## Problem

A report was removed only when the final stage-out began. After a job was killed, the previous night's
report still verified. After COMMAND failed, the new one did. And a `mayfly run` that resumed after the
daemons' stage-out replaced their report with one failed line.

## Marking a job as unfinished

| Option | Assessment |
|---|---|
| Remove the report at the start | Destroys the only checksums of the earlier results, and says nothing about a failed COMMAND |
| A new `status` value, or version 2 | Old readers reject the whole report |
| A field that only a new `verify` reads | Old readers accept the report |
| **A failed line for `.`, with `"unfinished": true`** | Every reader fails, and the other lines stay usable |

A job that was signalled counts as unfinished even if COMMAND exits with 0, as a checkpoint handler
does. `--retry` would have treated the line as a failed directory and dropped it, so it keeps it.

`sha256sum -c` only warns about a malformed line. So the list names a missing file instead.

One `.previous` would lose the last complete report at the second requeue, and a name for each night
would grow without bound. There are two names, `.previous` and `.unfinished`, and a report that lists no
file replaces neither.

## Saved copies

An `ok` line for a copy in the fallback or partial directory would let an old script take it for a
result, and would give a path two lines. The line stays `failed`, and added fields name the copy.

The partial directory is inside `ARCHIVE_DIR`, because its parent may not be writable. Its name starts
with a dot, so that `*` does not match it.

## The summary

"Staged out" was the nodes' count of bytes that staging read, which includes precopies of deleted
files, retries and the second read for SHA-256. Counting at publication would still count a file twice
after its node's death. The summary now takes the sum from the report's records.

## Resumed jobs

The report of a requeued night listed only the last attempt's files: in an independent check, `verify`
passed with 100 of 111 results deleted. A resumed job now carries the earlier `ok` lines.

- Merging every `REPORT.unfinished*` and recovery report at the end was rejected: those of an earlier night
  with the same path stay there, and their files may have been deleted since.
- Keeping the lines in the placeholder report was rejected: `recover` replaces only a placeholder without files.
- Chosen: `REPORT.carried` exists from the first attempt until one succeeds. Each restart merges the
  reports that are no older than that file, so a restart that fails before the merge loses no line.

The merge keeps a 128-bit hash of each path in memory, and only in a job that has lines to carry. A
resubmitted job with another `--report` carries nothing.
