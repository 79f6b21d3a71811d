# Status, the job summary and the node check

All times here are from a shared 32-core machine at a load average of 40 to 55. They show orders of
magnitude and are no benchmark.

## Where the history is recorded

The summary needs throughput and memory over time, and the faults. It must cost little at 1,000 nodes,
stay bounded for 12 hours, and not lengthen a job of 4 s.

| Option | Outcome |
|---|---|
| Each daemon keeps its own series, collected at the end | Only reasoned about. No traffic during the job, but a dead node takes its history along, and collecting delays the exit |
| Counters in the lease renewals | Only reasoned about. It adds work to the path that decides evictions, and the history would have to move with the leader |
| `mayfly run` repeats the query of `mayfly status` | Only reasoned about. Each sample costs a connection and a handshake for each node |
| `mayfly run` polls over connections that stay open | Chosen |

The interval grows with the node count, so that the total is at most 200 requests a second. The sampling
thread took 73 ms of processor time in 10 s with 96 local daemons, and 125 ms in 20 s with 1,000: 0.7% and
0.6% of a core. The daemons' side was not measured. The price is resolution. At 1,000 nodes, a death and
the end of its re-protection (of an empty store) fell into the same 5 s sample.

The thread is interrupted, not awaited, and the last sample is the availability check that `run` already
made. Five alternating runs of `mayfly run --nodes 4 -- sleep 4`, sorted:

| Version | Seconds |
|---|---|
| Without sampling | 4.16, 4.17, 4.17, 5.07, 5.85 |
| With sampling | 4.15, 4.17, 4.19, 4.44, 6.46 |

Samples hold cumulative bytes and peak usage, so merging two loses neither a total nor a peak. At 600
samples the time resolution is halved. Dropping every second sample instead would have made the start
of a long job ever coarser than its end.

Polling 1,000 nodes raises the soft limit on open files, which COMMAND would inherit. The child
therefore restores the limit before `exec`.

## What is a fault

A node that misses a 1 s query on a loaded machine is no fault; only a death, an eviction or an exclusion
counts. The view's eviction count reveals a node that left and rejoined between two samples. A status
can carry an older view than the previous one, if the nodes with the latest view are silent, so
membership is taken only from views that are at least as new.

## The page

It is SVG written by the program, with tooltips from `<title>`. A chart library would have to be
embedded, and without any script the content security policy can forbid all of them. Screenshots from
Chromium (light and dark, 400 and about 1,100 pixels wide; a kill, a pause and a failed stage-out) showed
two defects: series at 0 painted the axis in the last one's color, and during a copy the read line hid
the write line. The axis is now drawn last, and reads are dashed. Markers of close events still overlap;
faults are on top, and the list below has all.

## The node check

`doctor` calls the functions of bring-up and really mounts, rather than inspecting permissions. For the
launcher it runs the real command line with `--help` appended to the daemon's arguments, rather than
comparing versions: that also tests `--launcher-arg` and the executable's path. It works in a state
directory of its own inside the store's, whose cleanup list removes everything.

## A missing log line

The first test of `--log-dir` found no eviction in any log, and twelve repetitions did not reproduce that.
Only the leader logged evictions, after its own decision. From the code: with three voters, a voter
decides on accepting, and a leader that learns the change from it first skips the line. That cause was
not confirmed by a trace. Now each voter logs when it applies the change.

## A new user's pass

A reader who had written none of the product followed the README and `docs/`: the demo, the tarball as
`nobody`, the subcommands, a killed and a restarted daemon, the S3 clients, the C API and the example.
The documented commands worked. The defects were in the handling of mistakes:

| Input | Before | Now |
|---|---|---|
| A `--stage-out` destination that cannot be written | The job ran, and teardown discarded its results | Exit code 2 before COMMAND |
| `$MAYFLY_ROOT/raw`, or `mnt/0/raw`, as `STORE_PATH` | Stage-in created that whole path inside the store | Refused, with the path to use |
| `--stage-out /results --no-preload` | The option became the destination | Refused |
| `--disk 500` | An SSD tier of 500 bytes | Refused below 1 MiB |
| `--exclude ./tmp` | Matched nothing | Refused |
| A mistyped option, or `4 GiB` as two words | All remaining words, in reverse order | The first one, with advice |

The first version of the destination check accepted an existing read-only directory, since its
subdirectories can be writable. That is rare, has a workaround, and the opposite error loses a job.

Creating each `--stage-out` source before COMMAND would reveal a file given in place of a directory,
which still fails only at the end. It was rejected because a job's own `mkdir` would then fail.

A summary showed 1.0 GiB staged out for 480 MiB of results. I suspected repeated precopies after the
killed daemon; most of it was the second read of `--checksum`, which the same counter includes. That is
documented, not changed.

Lists, reports and secret files were tried in 82 variants (line ends, byte order marks, encodings, white
space, damaged JSON). None was misread silently. Trailing spaces in a list are an error, since they can
belong to a name. Host files were not tried: only the launcher reads them.

During the pass, `TestNodeFault.test_stage_out[coordinator-pause]` failed in 2 of 18 runs at a load average
of 50 to 90. In the one that I examined, the resumed node had created a temporary file, and removed it
0.11 s after it rejoined, as `docs/staging.md` allows; the test had listed the archive in between. No check
can prevent that creation, since the pause can fall between the check and `open`. The test now waits until
no temporary file remains, and then makes the same comparison.
