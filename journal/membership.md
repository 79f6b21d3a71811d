# Membership

## Problem

All nodes must agree on a sequence of view changes, and a node must stop serving before any view
evicts it. Voters die and must be replaced, down to two nodes. Nothing is on disk, so a restarted voter
has forgotten its votes. Up to 995 nodes do not vote.

## libraft against Paxos for each epoch

libraft 0.15 was judged from its header; it was not run, and its source was not read. Its `raft_io`
interface covers time, randomness, messages and storage, so it probably could run under the simulator.
It was rejected for what its interface lacks:

- `raft_add`, `raft_assign` and `raft_remove` each change one server, separately from application
  entries. Going from three members to two would take two decisions, and a death between them would
  leave a survivor that can be outvoted.
- There is no lease or read-index call. `raft_barrier` confirms a quorum by appending a log entry, which
  would be ten entries a second in an idle store.
- No call lets a follower start an election at once when the leader is known to have exited.
- The adapter needs about 15 callbacks and a codec for its messages. Leases, leader discovery and the
  delivery of views to non-voters would still be ours.

Instead, the voters of view `e` decide change `e + 1` by single-decree Paxos (`Consensus` and
`Acceptor`, about 250 lines). The voters are a function of the history, so there is no reconfiguration
protocol, and a restarted daemon is no voter in any epoch in which its predecessor voted.

## Leases

The counterexamples in this section were found by reasoning, before the code was written.

- **A confirmation is an accepted proposal without a change.** A heartbeat that only checks the ballot
  is unsafe. One voter accepts "evict X" from an old leader; a new leader does not hear from that voter
  and renews X; a third leader finds the eviction and completes it. The confirmation supersedes it.
  Deciding an empty change after each election would also work, but would create epochs without a fault.
- **The leader measures lease ages in service time**, which advances by at most 200 ms for each confirmed
  round. This one rule covers a suspended job, a starved leader and a lost quorum.
- **A new leader treats all leases as just renewed.** An eviction within 2.7 s seemed enough, but was not
  on separate machines, so [the old leader's lease is now older](failover-stall.md). The measurements
  below precede that change.
- **Joins, shard reports and link reports are fields of the renewal**, so there is one retry loop and
  one search for the leader.

## The sole survivor

"The latest accepted view has two members" is not sufficient. Leader A of {A, B, C} accepts "evict C"
and is cut off; B and C can still evict A. So the decided view must have two members, and the node must
not have accepted a change of the members. Two rules narrow the cases in which the survivor lags:

- The leader votes before it sends a proposal. With three voters or fewer, the receiver's vote then
  completes the quorum, and it learns the decision before the leader does.
- With two voters, a leader that gets no answer decides alone a change that keeps the members.

If the follower dies within the round trip that decides the view of two, or that adds a third member to
it, the leader cannot distinguish that from a partition and serves nothing.

## Replacing one of the last two

At first a crash in a view of two was permanent, since every change needs both votes. For the same
reason the survivor has voted for every decided change. Once the other is known to have exited, it may
therefore decide alone: first the change that it has accepted, and then one that evicts the dead member
and admits its successor or an evicted node. It grants itself no lease meanwhile.

- **A new incarnation is no proof.** If the old one is only cut off, it serves reads as a sole survivor,
  and would serve stale data. The proofs are the supervisor's exit notice, its answer to the successor,
  or a refused connection to its port from its own host.
- **The rule above broke the argument.** A leader that had decided a report alone could pass it to an
  evicted node and exit, and the survivor would decide another change for that epoch. Such a change is now
  withheld from non-members until the peer has it. This was found by reasoning, and has a directed test.
- **It does not extend to three voters.** Two that have exited may have decided a change, and acted on it,
  without the third.

The simulated tests passed, and real daemons failed when the survivor was the leader. It queued the
successor's request for a batch that could never complete, so the successor never learned the epoch. In
the simulator it had learned it from vote requests, because a restart there keeps the address.

## Measurements

All in simulated time, with a 2 s lease and 50 to 300 us of latency. Nothing here was measured on real
sockets or under real CPU load.

| Time until all 7 survivors know the eviction, 500 seeds | Median | Maximum |
|---|---|---|
| Silent death of a non-voter | 1.93 s | 2.18 s |
| Silent death of a voter | 1.92 s | 2.19 s |
| Silent death of the leader | 2.65 s | 2.70 s |
| Exit notice of a voter or a non-voter | 1 ms | 29 ms |
| Exit notice of the leader | 2 ms | 2 ms |

With 1,000 nodes (one seed): all had a lease after 19 ms, the idle cluster sent 4,574 frames a second,
and the leader's death was resolved in 2.70 s. With 8 nodes, an hour at 20% frame loss evicted nobody
(one seed), nor did a one-minute suspension of all nodes (2,000 seeds).

40,000 seeds of the random fault test violated no invariant. In 3,275 of them crashes had destroyed the
majority of the voters; in all others every running node regained a lease. Each of 5 planted bugs, and
each of 15 other rules removed one at a time, makes a test fail. Two of those rules had no such test at
first.

## Bugs

Neither was found by the random test, which allows 30 s for recovery and does not count evictions.

- The start-up grace was implemented by resetting an unstarted node's lease in every round. The link
  rule then took the node for a lease holder that nobody could reach, and evicted it as soon as it
  started. The directed test passed with its one seed, but 371 of 500 seeds had an eviction. It showed
  only because removing an unrelated rule changed the random sequence. The lease table now separates
  assumed from requested renewals, and the directed cluster tests, apart from the one with 1,000 nodes,
  have since passed with 200 other seeds.
- Only the leader's requests carried the list of unstarted nodes. A restarted daemon that became the
  leader without receiving one gave every dead node a new grace period. Votes now carry the list too.
