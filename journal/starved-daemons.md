# Daemons without processor time

## Problem

A daemon with 1% of a core keeps its lease. It answers several echoes in each slice of 1 ms, and moves
megabytes a second, so [the rule for bad links](degraded-links.md) evicted it only sometimes. Nearly every
file of the other nodes touches it.

Six daemons ran on one machine, and threads on the five healthy nodes rewrote files for 30 s. Each figure
is one run, at a load average of 22 before the change and 49 after it, so compare only within a cell.

| Fault | Writers | Before: files/s, healthy and from 10 s on | Longest write | After: files/s | Longest write |
|---|---|---|---|---|---|
| Quota of 1% | 1 of 1 MiB | 118, 11 | 0.7 s | 218, 178 | 0.5 s |
| Quota of 1% | 20 of 1 MiB | 886, 404; evicted after 18 s | 6.3 s | 164, 299 | 4.0 s |
| Quota of 1% on the leader | 5 of 4 KiB | 1,180, 1,292; evicted after 10 s | 2.1 s | 542, 544 | 1.0 s |
| Stopped for 100 ms after each 1 ms | 5 of 1 MiB | 468, 47 | 1.2 s | 194, 198 | 1.1 s |

After the change the node was retired within about 6 s in each run, nobody was evicted, and no write that began after
10 s took over 0.2 s. Before it, on 8 separate machines under a mixed load, healthy nodes waited up to 26 s;
after it 6.8 s, in one run each.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Stricter limits for the echoes | A loaded node has the same round trips and rates |
| Throttling counters of the cgroup, or `schedstat` | They miss stops by a signal or a hypervisor, and the simulator has neither |
| The daemon measures its timers and its processor time, and is evicted | Its own applications can be the cause, by running far more threads than cores. Load must evict nobody, and they would block, end the load, and rejoin in a loop |
| The same, but it is retired | Chosen. It keeps its lease, and the rules for disks already spare last copies |

A daemon that is late because of its own work uses at least one core, and a starved one almost none. The limits (20 ms, a
tenth of a core, a ratio of 8) were chosen once. A daemon that is ten times slower therefore stays.

## Details that mattered

- A timer that is restarted at the beginning of a quota's period, with an interval of that period, is never
  late. Three intervals alternate.
- A retired daemon is idle, so it stays within its quota and looks healthy. It must now spin for 20 ms within 160 ms.
  With 80 ms, a daemon stayed retired for up to 106 s after its fault, at a load average of 140 on 32 cores.
- The first version compared the latest second of each node. When a common overload ended over 1.6 s, the last
  node was an outlier, and a simulated test retired it. The others now report their worst of four seconds.
- With workers on the throttled node too, it can lose its lease or fail the echoes. In 2 of 2 runs it then passed the
  rejoin measurement, and was evicted again 7 s later. The leader now refuses the join of a starved outlier.
- The first cluster test had one writer of a few files, which never touched the throttled node. It was rightly not retired.
