# Flow control

## Problem

If 999 peers each send one 4 MiB chunk, a receiver that reads everything needs 4 GiB, and a daemon
may have 64 MiB. With one shared limit, two primaries whose memory is full of client writes each wait
for the other to accept replication. A lease renewal must not wait behind either.

## Options

Only the last was built. The others were reasoned about, not measured.

| Option | Assessment |
|---|---|
| A fixed window for each peer | A 2 MiB pool divided by 999 peers is less than one block. |
| The receiver grants credit on request | A round trip before each large write, and grants must be recovered after a failure. |
| One connection with multiplexed streams | Fewer sockets, but it needs explicit grants, and one lost packet of bulk data delays a lease. |
| A connection and a pool for each channel; the receiver stops reading | No messages and no state to recover. Waiting data stays in kernel buffers. |

The fixed header states the frame's sizes, so the parser stops after 24 bytes and allocates nothing
until the pool has granted them. Each buffer is charged 128 bytes more than its size, an estimate of
its bookkeeping: otherwise 65,536 buffers of one byte would count as 64 KiB.

## Problems found in the design

- **Read-ahead defeats the bound.** Small frames are read 32 KiB at a time, which gains about 7 times
  (see threading.md). A connection whose frame then waits for credit must keep those bytes: 62 MiB
  for 2,000 connections. So a connection reads ahead only while its pool has no waiter. A connection
  that keeps bytes is itself a waiter, so there is at most one for each I/O thread and pool.
- **A paused peer holds credit.** A peer that stops inside a frame keeps its share of the pool,
  possibly all of it, and a peer that reads no replies keeps reply credit. Such a connection is closed
  after 2 to 2.5 s without progress. The time is counted in ticks, so that a node that was itself paused
  closes nothing when it resumes. Waiting for credit is not a stall.
- **Recursion in the pool.** The waiter of a closed connection drops its credit at once, which
  granted the next waiter from inside the first grant, one stack frame for each. The pool now grants
  in a loop.

## Measurements

One run on a busy machine, with a temporary program: 8,000 accepted connections, each idle after one
request and reply, held 1,126 bytes of heap each (`mallinfo2`), 9 MB in all. The idle process used
1.2 ms of processor time in 2 s.

## Not bounded by the pools

- Kernel socket buffers. They are not resident memory, but a memory cgroup counts them.
- Bodies of requests without payload, up to 4 MiB each. The senders' limits on calls in flight bound
  them.
- The excess of a frame that is larger than its pool.
