# What the faster read and write paths gained, step by step

`benchmarks.comparison --projections 512` on idle VMs of 32 cores, with 8 nodes and 16 processes. Seconds, as the median of three runs. Neighbouring columns ran
alternately, except the last two. The changes within a column were not timed separately on an idle machine; their own entries have figures from a busy one.

| | 4576d21 | ce3af1b | 00edf4a | 8d1a550 | 505736a |
|---|---|---|---|---|---|
| Adds | | Prefetching, batched lookups, cheap listings, fewer round trips for writers | The mirror's paths, the read mount, writes through shared memory, the executor's queue | Reader grants, announced creates | |
| Main job | 5.98 | 5.92 | 4.28 | 3.90 | 3.91 |
| Its `read-slabs` | 2.12 | 2.11 | 0.64 | 0.47 | 0.53 |
| Its `write-intermediates` | 1.26 | 1.21 | 1.08 | 1.09 | 0.81 |
| Reconstruction | 9.89 | 8.87 | 3.65 | 3.35 | |
| Tree walk | 0.63 | 0.48 | 0.12 | 0.13 | |
| Reading small files | 1.61 | 1.44 | 0.78 | 0.43 | |

- **Prefetching alone gained nothing for slabs.** The nine FUSE requests of each open took about 1 ms on these machines, and hid the network.
- The main job only equals 505736a (3.49 to 3.93 s; with a daemon killed 3.93 against today's 4.29 s). Its bulk phases have not improved: writing the intermediates takes
  five times as long as on tmpfs, and reading the projections four times. They are now the largest part.
- The first run on a new VM took 11.5 to 11.8 s, most of it in the writes. The last two columns follow a warm-up.
- Mappings with `O_RDWR` are still slower than on MooseFS.
