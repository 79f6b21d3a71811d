# Separate machines

## Problem

All other tests share one kernel, one clock and a loopback interface that neither queues nor drops.
They cannot show whether the promises hold when a machine really disappears, or how much of a line
rate the data path uses.

The machines were virtual (AMD EPYC, Linux 7.3, TCP BBR), joined by tunnels that use their own cores,
with a round trip of about 2 ms. Their processors can differ in speed by a factor of 2, and speeds
vary between runs. Each ran `mayfly daemon --rank R --rendezvous HOST:PORT`.

## Faults

Nine machines of 4 cores, `--memory 256MiB --disk 4GiB`, default timeouts. One store went through all
faults in the table's order. `mayfly status` showed two copies of every shard before each one.

Each fault has its own two recordings of `tools/promise_checker`: two workers of the `posix` mix and one
of the `bulk` mix on each node. So `--crashed` and `--evicted` exempt only that fault's nodes. The check
allows 50 ms of clock skew and no further errors. Files of the `fill` mix were written before the first
fault and read back after the last. The destroyed machine ran no workers, since its log would be lost.
Faults lasted 8 to 12 s. A power loss kills all processes without closing their connections, and drops
unsynced disk writes.

Round 1: commit 755271d, FUSE, 300 Mbit/s a node, MTU 60,000, 22 s of load for each fault.
Operations include the read-backs, which are about 40% of them. Times are those of the other nodes.
An operation of the checker can consist of many system calls, and took up to 1.0 s without a fault.

| Fault | Operations | Violations | Longest 1 MiB write | Longest operation |
|---|---|---|---|---|
| None, and `fill` | 7,945 | 0 | 0.58 s | 1.02 s |
| Power loss, restart | 7,405 | 0 | 2.44 s | 2.84 s |
| Partition, then power loss of the leader, restart | 6,880 | 0 | 2.95 s | 3.03 s |
| Pause of the leader | 7,031 | 0 | 3.02 s | 7.25 s |
| Two-way partition of the leader | 6,865 | 0 | 2.87 s | 3.44 s |
| The leader cannot send | 6,736 | 0 | 3.24 s | 3.54 s |
| The leader cannot receive | 6,940 | 0 | 3.34 s | 3.91 s |
| One link fails | 7,801 | 0 | 0.75 s | 2.35 s |
| Machine destroyed | 6,556 | 0 | 2.05 s | 2.60 s |
