# Sharing the archive: limits and priorities

## Problem

256 nodes with 32 staging threads each can overload the central file system. And when staging overlaps
the job, a read that a worker waits for competes with the background reads of all nodes.

## Store-wide limits

Only the last option was built.

| Option | Assessment |
|---|---|
| Each node gets an equal share | No messages. But a limit of 64 operations cannot be divided among 256 nodes, one demanded file gets 1/256 of the bandwidth, and there is no priority between nodes |
| Shares that are reassigned periodically | A demand waits for the next period |
| **A permit for each operation, from one grantor for each 16 nodes** | Two calls for each operation, and none without limits. The grant is itself a call that lasts as long as the operation, so a dead node leaks no permit and the grantor needs no table |

## Priority without a limit

I assumed that priorities within each node would be enough. The first whole run (`python3 -m
benchmarks.staging`, 20 s of computation, quiet machine) took 26.0 to 26.9 s. The archive has its own
queue: 64 background reads and 16 demanded ones shared it equally, so the first three steps waited for
nearly the whole input.

The next figures are from single runs at a load average of about 100, with a sleep for the computation.
They are the I/O time of one step, which needs 0.21 s if all its files are missing.

| Change, cumulative | Slowest step, no limit | With `--archive-bandwidth` at 98% of the cap |
|---|---|---|
| None (without the preload library) | 1.80 s | 1.80 s |
| One background operation on a node for 3 s after a demanded read | 0.91 s | 0.63 s |
| Bursts of 5 ms instead of 50 ms, and demanded pieces of 1 MiB instead of 256 KiB (not measured separately) | 0.47 s | 0.41 s |

That the limit did not help at first was a surprise. My explanation is that a burst of 50 ms became a
standing queue in the archive, which each of a file's 15 pieces had to pass.

Stopping all background work during demands would win this benchmark. I rejected it by reasoning: among
16,384 workers one is always waiting, so nothing would ever be prefetched. Running background threads at
a low processor priority was rejected too, because they also run callbacks under the executor's mutex.

## Result

On the quiet machine the run fell from 26.1 s to 23.0 s, together with other changes of the store in
between; the target was 22 s. Reading the input in name order, in which it is prefetched, gives 22.4 s.
[Prefetching](import-prefetch.md) later met the target. The remaining 2.4 s included bring-up, the first
step's input, the last step's results, teardown, and the job's own barriers and I/O to the store.

The job is in lockstep on purpose. If unsynchronized processes spent a third of their time waiting for a
shared cap, the archive would be nearly saturated throughout, and no overlap could help.

## The drain's minimum share

Strict priority [starved the drain](bugs/staging-input-reads-starve-drain.md). Only the last option was built.

| Option | Assessment |
|---|---|
| Promote an operation that has waited for some time | A commit is dozens of sequential calls. Each would pay that time, and then the queue of the demanded reads |
| The drain always goes first | A program that declares faster than the archive copies would get no input |
| A share in each of the three queues | A node's thread slots are held by reads that wait for permits. Every fourth release is still seconds apart |
| **A share at the grantor, and one extra slot in a node's two queues** | A call without bytes waits for nothing. The extra slot needs no thread, because its holder queues in the pool |

The grantor needs no account of the other operations. An operation that has overtaken them suspends the drain's precedence for four
times its transfer time, plus four times its part of the concurrency. In the simulator, with four nodes saturating either limit, the drain
gets 18 to 26 of about 100 operations a second, which is the test's range; it got none before.
