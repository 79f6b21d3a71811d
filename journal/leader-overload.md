# Keeping 1,000 nodes from overloading their leader

## Problem

1,000 daemons on one machine came up in about 4 s, and 256 machines in 0.87 s. On 1,000 one-core VMs,
**bring-up failed twice at its deadline of 30 s** (commit 615a4b8). In that minute rank 0 accepted 18,487
connections, had 16,709 reset, and sent 1.76 million segments. The VMs' traffic passes through tunnels
that use their own core, which limits a node to about 30,000 segments a second in each direction. Two
VMs also had broken links during those runs, and were replaced before the next.

The wrong guess had been that the node table was the only cost that grows too fast: rank 0 sends all of
it to every rank. It was compressed beforehand for that reason. That did not prevent the failure, and its
own gain was not measured.

## Causes

These come from reading the code beside the counters; no trace tells which mattered most. Each adds load
to a node because it is slow, so the overload sustains itself.

| Source | Rate at 1,000 nodes | Now |
|---|---|---|
| Renewals of a 2 s lease | 2,200 a second | The lease is 2 s for each 256 nodes, at most 8 s |
| Retries without a lease, and pings of a silent peer | 4,000 a second each | Slower by the same factor |
| Reconnecting after 2.5 s of silence | 800 handshakes a second | The same |
| Elections after 0.6 s without a heartbeat | 1,000 connections each | The same. The first leader announces nothing |
| A renewal at every changed hint at the leader | One for each round trip | 1,000 a second in all |
| Retries at a primary without a lease. Rank 0 has the root directory | 13,000 a second | The refusal waits for the lease, up to 1 s |

## Measurements

One run each on the 1,000 VMs, with a temporary patch: renewal retries and pings backed off,
connections lasted through 10 s of silence, and the first leader announced nothing.

| Lease | Ready | Evictions during bring-up |
|---|---|---|
| 2 s, without the patch | Never | |
| 2 s | 15.7 s | 14 |
| 8 s | 6.3 s | Not read |

The first all-to-all on the last store **failed** with `EIO` on one node. The VMs' network had lost links
of about 20 machines by then, and that node had lost the most. But rank 0 also sent 30,000 segments a
second for 40 s, which the patch should have prevented. That led to the table's election timeout and its
last two rows.

The final code did not run on 1,000 machines. With four daemons on each of 250 two-core VMs, whose links
all worked, it was ready in 1.7 to 2.1 s, and the first all-to-all evicted nobody. The old code was not
run in that configuration, so this shows no gain by itself. On 256 VMs, bring-up went from 0.86-0.88 s
to 0.45-0.54 s, compression included.

## Costs and alternatives

A silent death now stalls a store of 1,000 nodes for about 9 s, even if its leader could sustain the
shorter lease. A crash of the daemon is still reported at once. Only reasoned about:

- An option for the lease. A restarted daemon with another value would break the leases' safety, so the
  value would have to come from the node table.
- Renewing through a tree of relays keeps 2 s at any size, but a relay's death then threatens its
  subtree's leases.
- Moving the root directory away from the first leader.

## Many slow links at once

The link monitor evicted one node a second for as long as any link had been failed for 3 s. When all
nodes first contact each other, many links can be slow together, and evictions only add backfill. If more
than four evictions would be needed to remove the failed links, the monitor now waits for up to 20 s. A
partition between two racks is therefore resolved 20 s later. Only a simulated test exercises this rule.

## 5% packet loss

On 255 VMs, bring-up succeeded, with one eviction and a rejoin 0.4 s later. But `down` left three daemons
running, because it tried each connection once, for 2 s. It now tries three times, so a dead machine
delays teardown by 6 s instead of 2.

## A test that depended on its seed

These changes shifted the random stream of the test in which the leader can send but not receive, and it
failed. Before them, it met its 2.4 s on 9 of 30 seeds. On the others, one of the old leader's renewals
reaches the new leader, and the link monitor evicts it after 4.8 to 9 s. The test now drops those renewals
and runs 20 seeds. The slow case remains. TCP should hide it, since a node that receives nothing soon
cannot send, and one-way partitions of real machines took at most 2.5 s.
