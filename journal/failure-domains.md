# Failure domains

## The problem

An independent tester (a model) killed ranks 0 to 3 of 32: no survivor got a lease again, because the voters were ranks 0
to 4. The death of ranks 12 and 13 lost data, because rank r had its backups on r+1 to r+64. Placement separated only
hosts, and real neighbours share a chassis and a switch.

## The design

The view's host index became a domain id, so the first pairing needed no change. Four gaps remained, all of which hosts had too:

| Gap | Fix |
|---|---|
| A handover could give the new backup to the new primary's domain | It is refused, as a migration is |
| A new backup preferred the primary's domain to a node with a fallback copy | The order is reversed |
| A domain that rejoined never got a voter back, so three domains could keep voters of 3 and 2 | A domain with half of the voters yields one |
| Copies that had to share a domain stayed there | The view lists such shards, and their backups migrate first |

Exit notices went to the next eight ranks, all dead in a block of 32. They now go to ranks that are spread over the store.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The reserve | One node's data, as before. Eight blocks re-protect up to 87.5% full | A domain's data: 12% of the capacity at 256 nodes, where the nightly run needs 180 of 183 TB. It would buy only the second copy after the loss, since the capacity falls either way |
| Slurm's switches | Only if there are three, and none has over half of the nodes | Always: of two, one holds the quorum, and with a dominant one strict separation would cap the capacity at twice the rest |
| A dominant domain from the option | Equal copy counts with the fewest shared pairs, and the status says so | Strict separation: 3 + 1 nodes would have the capacity of 2 |
| No space outside the domain | A second copy inside it, which migrates later | One copy |
| The domain id | A hash of the name, which a joining daemon brings | An index from bring-up: a spare in another rack would be counted in the old one, and the status would be wrong |
| The plan's holders | A fixed order that takes the domains in turn | The lowest member of each domain: a replacement without the plan would become the first holder |
| Levels | One; a default block never splits a host, unless there is only one | Hosts within domains: a second rule in every selector, for a case that only the option can create |

## Measurements

`check_domain_loss` kills the leader's block while a writer on each node overwrites at peak rate, in a store that is 85.3% full.
The daemons had `--memory 128M` in cgroups and no disk, on one machine of 32 cores with a load average near 95.

| Nodes, dead | Death | Longest call of a survivor | Peak RSS |
|---|---|---|---|
| 16, 2 | Killed | 0.26, 0.16 and 0.11 s | 111 MiB |
| 16, 2 | Silent | 2.79, 2.76 and 2.70 s | 113 MiB |
| 32, 4 | Killed | 0.22 s | 111 MiB |
| 32, 4 | Silent | 3.67 s | 113 MiB |

Each run restored two copies in different domains, without an error or a wrong byte. The tester's reproducer, which had failed
16 of 16 and 55 of 400 reads, failed none.

A wrong guess: a store of 16 that was filled to `ENOSPC` was expected to keep single copies. It restored all, one of them inside
its primary's domain, with a peak RSS of 109 MiB: nodes this small keep a large margin. So a domain whose data does not fit
has not been measured.

The simulator gives domains to 70% of the seeds with six or seven nodes, and 63 of the first 1,000 seeds crash one. Its oracle
relies on the promise and does not look at the placement. It caught `backup_ignores_domains`, `migration_ignores_domains` and
`voters_ignore_domains` at seeds 5, 3 and 5. Without them, 5,000 seeds passed.

## What remains

- A silent death stalls for the lease, which grows from 2 s at 256 nodes to 8 s at 1,000. So the limit of 5 s cannot hold for
  it beyond 512 nodes, as for a single node.
- Leases expire one by one, so some new backups go to nodes of the dead domain and are replaced within the same second.
- A chassis that straddles two blocks is safe in the first view of 256 nodes, whose pairs are 32 ranks apart, but not after
  re-protection or in a small store.
