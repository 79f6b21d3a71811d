# The stall of a failover

## Problem

On [separate machines](separate-machines.md), a write stalled for up to 3.34 s when the consensus leader
fell silent, against a target of 3 s. One read took 7.25 s, and a saturated link once evicted a healthy
node. The figures below are from 9 VMs of 4 cores with an MTU of 60,000, one run each.

## The leader's lease

A new leader treated every lease as just renewed, so the election's 0.6 s came on top of the 2.06 s.

| Option | Verdict |
|---|---|
| A shorter lease or election timeout | Makes false evictions or elections likelier. Not built |
| Age every lease by the election's duration | Charges the followers for a time in which they could not renew. Not built |
| Age only the old leader's lease | Chosen |

Each promise states how long its voter has accepted no round. Every lease was requested before a round
that one of the quorum accepted, so the minimum bounds its age. At most 0.6 s are counted, because after
a suspension of the job all voters report a minute. The leader now outlasts a pause of about 2 s instead
of 2.6 s; a follower whose renewal is due has always outlasted only 1.5 s.

A leader that could send but not receive repeated its round for a second, and each repetition postponed
the election. Only the first copy of a round now counts.

| Longest 1 MiB write on a survivor | Before, two rounds | After |
|---|---|---|
| The leader dies silently | 2.70 s, 2.95 s | 2.04 s |
| The leader pauses | 2.87 s, 3.02 s | 2.09 s |
| The leader cannot receive | 3.19 s, 3.34 s | 2.27 s |

On a busy machine (load average 77 to 106), 1,000 idle local daemons evicted nobody in a minute, and
evicted their paused leader after 2.01 s. 30,000 seeds of the membership test violated no invariant.

The first test of the quorum's bound could not fail: voters refuse a candidate for 0.5 s after a round
anyway, which nearly implies the bound. It matters only after a leader's exit notice, and the test now
builds that case.

## Renewals under saturation

Renewals have their own connection, but share the bottleneck's queue. A temporary program ran four
streams between each pair of machines at 300 Mbit/s a machine for 15 s, beside 80-byte exchanges. The
table gives the slowest exchange.

| Option on the small connection | Bulk segments of 60 KB | Bulk segments of 8,960 bytes |
|---|---|---|
| None | 10.5 s | 1.5 s |
| `SO_PRIORITY` and `IPTOS_LOWDELAY` | 9.5 s | 2.7 s |
| `TCP_THIN_LINEAR_TIMEOUTS` | 9.7 s | 1.0 s |
| That, and a minimum retransmission timeout of 50 ms | 5.7 s | 1.1 s |

The queue was not in the kernel and ignored priorities. The bulk rate was 33 to 36 MiB/s a machine in
both columns. Listeners now limit segments to 8,960 bytes, and all connections use linear timeouts.
Loopback and InfiniBand drop nothing and keep their large segments; the latter was not tested.

`mayfly-bench operations --suites large --processes 64 --large-size 10MiB` had 1,434 retransmission
timeouts before and 72 after. It wrote 132 and 136 MiB/s, read 235 and **187** MiB/s, and read 164 MiB/s
at random both times; one run cannot tell whether the slower read is noise. In another run before the
change, the benchmark's own control connection got no acknowledgement for 10 s and failed. No run evicted
a node, so the effect on evictions is inferred from these delays. A network that drops a node's packets
for 1.5 s still evicts it.

## The read of 7.25 s

The first guess was TCP's backoff, and 0.2 + 0.4 + 0.8 + 1.6 + 3.2 s even fits. It was wrong: in 150 s of
the same load with six pauses of the leader, no sampled connection had backed off more than once.

The logs had the answer. Two processes of one node had opened the same 5 MB file 0.2 s apart, and ended
together; so had a pair that took 2.26 s with no fault. Repeating only that, with a writer on another
node and no fault, reproduced it on the old build:

| Build | Pairs of reads | Median on each node | Slowest | FUSE requests, median and most among the slowest |
|---|---|---|---|---|
| 755271d | 712 | 0.17 to 0.51 s | 5.69 s | 30 to 40; 357 |
| 5ef060c | 436 | 0.15 to 0.67 s | 1.67 s | 34 to 41; 65 |

The requests were counted as the daemon's `read` calls. So the read was hundreds of small round trips,
each slowed by the backfill, and no stall. Probably the second `open` invalidated the page cache under
the first reader, and the kernel then read page by page; that was not traced. Which of the changes
between the two builds removed it was **not established**.
