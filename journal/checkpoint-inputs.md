# Stage-ins that enclose a checkpoint

## Problem

`--stage-in input /work --checkpoint /work/state saved` gave the directory two sources. A digest and listings of the input's
paths tried to tell a file that the job had removed from one that the user had added. That took 430 lines and nine fixes, and three
bugs stayed open, because a path does not identify a file and the listing could be missing.

## Options

| Option | Verdict |
|---|---|
| Record checksums of the input too | More state of the same kind, and a commit without it stays ambiguous |
| Ignore the input once there is a commit | Drops added input silently |
| Refuse every enclosing stage-in | Breaks the common job that stages in a case directory and creates its checkpoint below it |
| Refuse if the source has any such file | A job that is staged in and out in place would start once, and be refused at its requeue |
| **The same, except for the job's own copies** | Chosen. The result list names them already, and a copy that it lacks causes a refusal, never a wrong state |

A dry run of the stage-in lists the source, so one code path serves hosts with and without its mount.

The check for hard links between inputs and checkpoint files stays. It looked like a part of the same mechanism, but it protects
any overlapped stage-in, enclosing or not, from the ctime that a commit changes.
