# Several pieces of a long write in flight

## Problem

The main job wrote its intermediates in 1.15 s, five times tmpfs's time. I expected copies to be the limit. But on an idle VM (32 virtual
cores of an AMD EPYC without AVX-512, 8 daemons, 16 processes, 512 projections) only 9 cores worked, and 5 more polled. Temporary timers
showed that each MiB passed through all stages alone:

| Stage of one piece of 1 MiB | µs |
|---|---|
| Waking a bulk thread, and entering the executor again | 250 |
| Copying into new blocks, with their zeroing and checksums | 450 |
| `sendmsg` | 390-490 |
| `recvmsg` on the backup, with zeroing | 430 |
| The rest of the round trip: wake-ups and queues | 600-800 |
| Raising the kernel's size | 60 |

Besides, 59% of the bytes went through FUSE, because they were in a descriptor's first write.

## Options

Seconds for that phase, three runs each, in turn. Each row adds to the previous one.

| Variant | Seconds |
|---|---|
| None | 1.14-1.18 |
| The first write through shared memory too | 1.11-1.16 |
| CUBIC in place of the machine's BBR | 0.97-1.04 |
| No polling in daemons or clients | 1.08-1.14 |
| 0, 1, 2 or 8 bulk threads in place of 4 | 0.97-1.08 |

So no setting helps a chain of waits. What kept one piece in flight is the rule that no stored piece follows a missing one.

| Design | Judgement |
|---|---|
| Copy the next piece early, and send it after the reply | Hides 0.7 of 2.3 ms, and no network latency |
| Store in any order, and publish only the prefix | A rebuilt size, and an extension after `ENOSPC`, would expose the later pieces |
| One mutation for each chunk | Needs buffers and pools of 4 MiB, and does not overlap the copies with the network |
| **A piece names its predecessor's request, and the primary refuses it unless that has a stored result** | **Chosen.** A shard commits in order, so the rule holds across failovers. A refused piece waits for the predecessor's reply and is sent again. The first piece of a chunk waits for that reply too, with its blocks ready |

A long first write no longer uses the kernel for its `IN_MODIFY`. A `fallocate` of one byte with `FALLOC_FL_KEEP_SIZE` follows it, which
raises the event without a message to another node. Writing the last byte through the kernel would cost a replicated round trip.
