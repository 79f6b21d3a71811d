# The design of mayfly-bench

The benchmark must time Mayfly and its peers alike, fail on one wrong byte, run on separate machines,
and survive the loss of a node. IOR and mdtest cover neither the slab pattern nor a node's loss.

## Generating and checking bytes

A check that is slower than the store hides the store's speed. Loopback TCP carries 2.5 GB/s a stream and
a copy runs at 19 GB/s, so the goal was 10 GB/s a core with baseline x86-64 instructions.

One core of a shared AMD EPYC VM with other builds running, Clang 19 `-O3`, range of three runs, GB/s:

| Option | 47,008-byte buffer | 4 MiB buffer |
|---|---|---|
| SplitMix64 of each 8-byte word's offset: generate | 2.5 to 3.1 | 2.5 to 3.0 |
| Fixed 4 KiB pattern XOR one hashed mask for each block: generate | 28 to 45 | 27 to 36 |
| The same: check | 17 to 26 | 15 to 22 |

Hashing each word is the obvious design and is ten times slower: SSE2 has no 64-bit multiplication. The
second option hashes (seed, path, block index) once for each 4 KiB. It detects a block of another run,
file or offset, a shift within a block, and zeros. The check generates each block on the stack and calls
`memcmp`. A fused loop might be faster, but would state the content a second time; I did not build it.

Its weakness: any two blocks differ by a repeating 8-byte mask, so a store with delta compression could
shrink the data. None of the compared stores has that.

## Sizes

A bounded Pareto distribution of shape 2 needs only a square root, which IEEE 754 rounds exactly, so all
machines agree on each size. A log-normal one would need `exp` and `log`, whose last bit depends on the
C library (reasoned, not tried). Quantiles step by the golden ratio rather than at random, so that a
small dataset's total varies less with the seed. It still varies: compare runs with equal seeds.

## Recovering from a node's loss

Only the last option was built; the others were rejected by reasoning.

- *Each rank switches to another local mount.* Real machines have one mount, and their ranks die with it.
- *A survivor runs the lost rank after its own.* Every later phase would take twice as long, which would
  measure the benchmark and not the store.
- *Always repeat the lost rank's whole phase.* That overwrites the files that the dying node had just
  acknowledged, which are the ones that a faulty store would lose.
- *The coordinator assigns (phase, rank, first step) to any worker, which runs it in a thread beside its
  own.* Steps keep no state, so one mechanism serves both a dead mount and a dead machine. After a dead
  mount the rank continues at the failed step, and a later phase checks the earlier files. After a dead
  machine the progress is unknown and the phase is repeated; reporting each step would cost a message
  for each operation.

`EIO` alone must not count as a node's death: the first I/O error of a healthy mount would then be
forgiven. So `statfs` on the mount must fail too, and the report names the lost node, which the tests
compare with the one that they killed.

I first assumed that a dead node's mount always stays and fails. When its supervisor is killed too, the
mount is removed and calls fail with `ENOENT`. That counts as a loss only if the directory's device number
has changed, so a live mount that loses a file still fails the run.

## Shared files

At first all ranks created the shared file with `O_CREAT`. MooseFS fails some of those opens with `EEXIST`,
so rank 0 now creates it in a phase of its own. The ranks still pass `O_CREAT`.

## Coordination

MPI would provide barriers, but a dead rank ends or hangs its collectives. The coordinator is a small
TCP server with a connection for each rank. It detects silent machines with kernel keepalives, so a rank
that is blocked in a paused mount is not mistaken for a dead one. It sends assignments one by one; that
start skew has not been measured at thousands of ranks.

## Cross-check with IOR and mdtest

IOR and mdtest 4.2.0+dev ran alternately with `mayfly-bench operations` at commit `019b963`, each on a new
instance of each system of `benchmarks.comparison`, Mayfly with the preload library. The commands were those of
[docs/benchmarks.md](../docs/benchmarks.md#single-operations) at half the counts and sizes, with 16 ranks, each on
its node's mount, `IOR_FAKE_NODES=8` and `IOR_FAKE_TASK_PER_NODES=2`. `MPI_Barrier` was replaced by one that sleeps
between polls: with Open MPI's own, one trial of mdtest on Mayfly reached a third of mayfly-bench's rates for empty files.

Other work kept the load average of the 32-core VM between 45 and 305, so only ratios of adjacent runs mean
anything, and a bias below about 1.5x cannot be resolved. Each cell is mayfly-bench's rate over that of IOR or
mdtest, as median (min-max). No run failed.

| Phase | Mayfly, 11 pairs | GlusterFS, 3 pairs | MooseFS, 3 pairs |
|---|---|---|---|
| `create-empty` | 1.02 (0.42-1.28) | 0.96 (0.89-1.02) | 1.17 (0.89-1.59) |
| `stat-empty` | 1.03 (0.47-2.54) | 1.13 (0.95-1.24) | 1.43 (0.95-1.47) |
| `remove-empty` | 1.08 (0.49-1.57) | 1.00 (0.84-1.06) | 1.26 (1.11-1.52) |
| `write-small` | 1.06 (0.64-1.48) | 1.24 (0.94-1.33) | 1.39 (1.22-2.12) |
| `read-small` | 0.98 (0.40-1.91) | 1.09 (1.04-1.27) | 1.48 (1.29-1.64) |
| `remove-small` | 1.31 (0.51-1.92) | 1.27 (0.80-1.30) | 1.35 (1.19-2.32) |
| `write-large` | 1.70 (0.35-2.73) | 1.02 (0.73-1.24) | 1.29 (1.10-2.47) |
| `read-large` | 1.05 (0.51-1.45) | 0.88 (0.88-1.34) | 1.30 (1.19-3.31) |
| `read-random` | 1.18 (0.84-2.34) | 1.05 (0.81-1.17) | 1.43 (0.96-2.27) |
| `write-shared` | 3.95 (1.04-4.45) | 0.92 (0.91-1.21) | 1.08 (1.00-1.29) |
| `read-shared` | 1.22 (0.61-5.51) | 1.21 (0.81-1.55) | 1.06 (0.89-1.45) |

Nine of Mayfly's eleven rows agree within 1.31x, and the peers' rows within 1.48x. Two rows favour Mayfly.
`write-large` ranges over a factor of 8, and its cause is open. `write-shared` is systematic. I suspected IOR's
`O_RDWR` and its `lseek` before each write, but the cause is the order of the phases: mayfly-bench removes its large
files first, while IOR's `-k` keeps them. From the same state the two tools agree (MiB/s, two runs each, load average 50):

| Shared-file writes on Mayfly | mayfly-bench | IOR |
|---|---|---|
| In a new store | 300, 758 | 678, 641 |
| After the `large` suite has written and removed its files | 1685, 1577 | 1413, 1416 |

Presumably the daemons then reuse resident memory and take no page faults; I did not profile it. The peers show no
such difference. This should be repeated on an idle machine.
