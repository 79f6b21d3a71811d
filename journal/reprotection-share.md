# A share of the disks and links for re-protection

## Problem

After a node's death its shards have one copy until backfill ends. With one page of 1 MiB in flight, and a
delay after each, a sender's rate was 1 MiB over the page's latency plus up to 250 ms. The latency is the
length of the applications' queues, so the rate fell as the load grew, whatever the hardware could do.
The projection was 26 minutes. The goal was 2, with applications at 80%.

## Roofline

256 nodes; a dead node held 1.17 TB in 128 copies. Its 128 partners each send 9.2 GB to one receiver.

| Resource of one node | Rate | Time at full rate | Share that 2 minutes need (77 MB/s) |
|---|---|---|---|
| Sender's SSD | 3 GB/s | 3.1 s | 2.6% |
| Receiver's SSD | 2 GB/s | 4.6 s | 3.9% |
| Link | 12.5 GB/s | 0.7 s | 0.6% |

So more senders are unnecessary: a node that is both needs 6.5% of its SSD, and may take 20%.

## What limited it

From reading the code. The simulator's figures are below.

| Stage | Queue ahead of a page on a real node |
|---|---|
| Sender's disk | FIFO, with up to 2.25 GiB of replies that applications wait for |
| Link | One connection among up to 570, and that shared with small replication traffic |
| Receive credit | The replication pool, which grants one frame to each waiting connection in turn |
| Receiver's disk | `wait_for_memory`, behind up to 768 MiB of writes |
| The cursor | It also copied data written since the eviction, which the backup then discarded |

## Options

| Option | Assessment |
|---|---|
| A fixed rate, or the backlog over a deadline | Reasoned only. It starves applications on slow hardware and in small stores |
| More shards, hence more senders | Reasoned only. At most twice the rate, and more pairs whose crash loses data |
| Weighted fair queues at every stage | Reasoned only. The device's queue and the switch are not ours to schedule |
| A receiver's page that waits only for its own bytes to spill | Reasoned only. Earlier writers count the same freed bytes, so RAM would overflow |
| **A token bucket filled by the node's own traffic, and a window large enough for any queue** | Built |

A sender gets 1/12 of the traffic of its disk or link, whichever is higher, or of its receiver's. A saturated
receiver stores at most 1/9 of its own. The old duty cycle remains as a second way to start a page. The window
and the new receive pool are as large as the other pools, so they hold more than 1/12 of any FIFO that those
pools fill. That costs 0.7% of `--memory` above 512 MiB; smaller nodes keep their budget and share the pool.

## What each part gains

`backfill_share_test.cc`: one shard, and one resource limited to 64 MiB/s. Backfill's share of that resource;
each figure in the last column is with only that part switched off. Shares above the configured ones include
the bucket's burst, since a measurement lasts 2 s.

| Saturated | Backfill | Applications | Backfill without |
|---|---|---|---|
| Sender's disk, by reads | 9.4% | 85% | The token bucket 3.9%; priority of its reads 3.1% |
| Receiver's disk, by writes | 11.7% | 88% | The token bucket 2.3% |
| The same, with a lightly loaded sender | 9.4% | 92% | The receiver's rate in its replies 2.3% |
| Sender's link, 29 peers | 8.6% | 88% | The token bucket 2.3%; four connections instead of one 3.9% |
| Receiver's link, 28 peers | 12.5% | 85% | Four connections 3.9% |
| Nothing, after a peak of 192 MiB/s | 8 MiB/s | 100% | The peak rate 3 MiB/s |
| Receiver's disk of 32 MiB/s, idle sender | 12.5% | 88% | The receiver's limit 25%, and applications 63% |

Leaving out streamed ranges halved the bytes sent for a shard that doubled during its backfill. The receive
pool is not simulated, and its gain was not measured by itself.

## Separate machines

[performance.md](../docs/performance.md#re-protection-under-load) has the method and the new figures. Old is
commit 505736a; the builds alternated. MiB/s of the mean sender, and the applications' operations a second
before and during re-protection:

| Limit, pattern | Old rate | New rate | Old applications | New applications |
|---|---|---|---|---|
| Disk, writes | 3.2, 2.9, 3.1 | 6.2, 6.2, 6.1 | 494/433, 717/434, 667/429 | 547/409, 526/408, 538/403 |
| Disk, reads | 2.5, 2.2, 2.3 | 5.4, 5.3, 5.4 | 880/787, 881/807, 875/781 | 865/710, 888/735, 864/740 |
| Disk, small files | 5.3, 5.9, 5.9 | 7.3, 6.6, 7.8 | 7261/6925, 8152/7313, 8649/7590 | 8706/8118, 7020/6350, 8870/7879 |
| Link, writes | 1.8, 1.9, 1.9 | 4.7, 4.7, 4.8 | 393/357, 391/354, 395/356 | 396/318, 405/318, 389/322 |
| Link, reads | 1.7, 1.7, 1.6 | 3.2, 3.2, 3.3 | 474/431, 441/428, 449/423 | 450/414, 457/405, 451/402 |

The factor of only 2 understates the change. On these slow machines the old ceiling of one page in 250 ms is
itself 7% of the disk; on a real SSD it is 0.2%. The old rates also include data that the backup discarded.

A first version, without the peak rate, ran once with the load until the end: 3,913 MiB took 48 s under writes,
3,379 MiB 73 s under reads, and 3,500 MiB 63 s under small files. Writes ran at 486 MiB/s before, 409 during and
451 afterwards, so 7 of the 16 points lost are the dead node's disk. In the second and third failure the busiest
sender had 1.5 to 1.6 times the mean: an earlier failure leaves the pairs uneven.

With a warm-up of 20 s, writes on limited disks ran at 469/403 and 467/403 MiB/s, and backfill at 6.2 MiB/s.

At 16 nodes a sender has 8 or 9 shards, and at 256 only one. One run of a temporary build with 4 shards a node
had that shape: about 8 senders, at a mean of 6.4 MiB/s under writes and 6.3 under reads. So one stream reaches
the share. Applications fell further, to 509/390 and 825/596. There each promoted shard adds a quarter to its node's
reads, against 1/64 normally; that is the probable cause, but no run without backfill checked it.

## Wrong guesses and failures

- **Two rates were to cover every load.** The small files saturated neither disk nor link, so backfill ran on the
  duty cycle alone, which on a real node needs a page latency below 2.6 ms. Hence the peak rates.
- **The whole peak was too much.** A test whose disk became slower after the fill left applications 73%. Real SSDs
  do that too, so half of the disk's peak counts.
- **Writes on a slow link cost more than planned.** A node stores two bytes for each that it sends, so 1/12 of the
  disk's traffic is 13% of the link. Bounding it by the link's peak would gain about 3 points, but slow a real
  node, whose link is never the limit for writes. Not built.
- **A warm-up of 6 s is too short for writes.** RAM still absorbed them: the rates before the fault exceed the 480
  MiB/s that 16 disks allow, in both builds.
- **`status` shows zero counters for a node that answers late.** One old run on saturated links had negative rates
  and was discarded; the benchmark now skips such samples. The first old run on limited disks averaged over the
  dead nodes too, and is rescaled above.
- Writes to one shard did not saturate the receiver's incoming link in the simulator: they queued at its outgoing one.
