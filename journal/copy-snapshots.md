# Comparing copies during a migration

## Problem

Seed 61024 ended by SIGSEGV at 1f17517. `compare_copies` held a `ShardStore&` while it waited for a disk read, and that
wait runs the whole simulation. The rebalancer's migration committed in view 15, the old backup was destroyed, and
`read_shard_contents` called `find_next_range` on the freed store. With the commit during the primary's read instead, the
comparison reported a missing backup that had been correctly freed.

The defect was in the test harness. The daemon's coroutines that use a `ShardStore` after a suspension (backfill,
migration, overlay export, promotion, scrubber) own its `Replica` through a `shared_ptr`.

## Options

| Option | Result |
|---|---|
| Wait until no migration runs | Not tried: the rebalancer can begin one during the comparison |
| Skip a shard whose assignment changes | Not tried: it would check less |
| Take snapshots of both copies before the simulation runs | Chosen. `read_blocks` takes its snapshot during the call, and its task survives the store |

## Diagnosis

An AddressSanitizer build of an earlier commit passed the seed, and Valgrind could not read the binary's debug
information. A gdb breakpoint on the store's destructor showed the destruction between the start of the comparison and
the crash. A test in `tests/unit/replication/migration_test.cc` forces both orders with a disk latency of 100 ms.
