# Staging in `mayfly status`

## Problem

`status` said nothing about staging. A user could not tell how long a stage-in would take, or how much a killed job would lose.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Running transfers | Each coordinator adds its jobs' progress counters to its node report | A query to `mayfly run`, which is silent exactly when one wants to know |
| The overlapped stage-in | The daemon that `mayfly run` polls remembers the last totals. The nodes' `staged_in_bytes` give the part that has arrived | A query to all shards for each `status`: it waits for a failed node, and changes `requests_served` |
| Bytes that are not in the archive | `--backlog` runs the counting walk that checkpoints use for their estimate | The totals of the last background pass: they are near 0 when it ends, however much was written meanwhile. The walk in every `status`: it lists all results |

Without `--backlog`, neither staging nor `status` sends a further request.

## Limits

- The overlapped stage-in's figure lacks the counter of a dead node, and counts a repeated copy twice.
- I expected the backlog to fall during the final stage-out. It stayed at 60 MiB of 60 until the end, because the walk knows only precopies and
  recorded publications. The line now says "at most" then, below that of the stage-out.
- Files that are open for writing are counted, but not their bytes.
