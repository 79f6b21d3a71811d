# Threading

## Problem

Waking a sleeping thread costs about 40 us on the development VM, and the protocol work for a small
request should cost far less. A design in which a network thread, a protocol thread and a FUSE
thread pass a request along pays mostly for wake-ups. The protocol code must also stay
single-threaded, so that the simulator can run it unchanged.

## Options

Only the last was built. The first three were reasoned about, not measured.

| Option | Assessment |
|---|---|
| One thread does everything | No hand-off, but all socket copies and checksums share one core. |
| A protocol thread, with I/O threads around it | Two more wake-ups on each node that a request passes. |
| One executor for each core, with shards divided among them | Scales furthest, but a connection's thread rarely owns the shard, so the hand-off returns, and all protocol state must be partitioned. |
| One mutex: the thread that received the event runs the protocol code | No hand-off, and copies run in parallel. Protocol work is limited to one core. |

With the mutex, a system call is deferred with `post_unlocked` until the thread has released it.
That also gives batching without a timer: all frames from one `recvmsg` enter the executor together,
and their replies are flushed together.

## Measurements

`transport_benchmark` runs two nodes in one process over loopback, for one second. The handler does
nothing. Each row shows three alternating runs, sorted. **The machine was busy** (32 cores, load
average rising from 14 to 24 because of compilers), and runs of one row differ by up to 3 times, so
only large differences mean anything.

| Calls in flight | Threads and connections | Variant | Thousand calls/s |
|---|---|---|---|
| 1 | 1 | Sleeping | 22.6, 26.5, 31.9 |
| 1 | 1 | Polling for 50 us | 26.4, 31.3, 31.6 |
| 1 | 1 | Polling for 200 us | 32.1, 32.7, 52.7 |
| 64 | 1 | | 164, 400, 436 |
| 64 | 1 | No read-ahead: two reads a frame, and no batching | 42, 58, 58 |
| 64 | 4 | The mutex spins for 20 us | 159, 493, 519 |
| 64 | 4 | The mutex sleeps at once | 188, 381, 412 |

| Requests of 1 MiB, 8 in flight | MiB/s |
|---|---|
| 1 thread and connection | 1,099, 1,102, 1,978 |
| 4 threads and connections | 3,768, 4,220, 5,135 |

- Read-ahead, with the batching that follows from it, gains about 7 times in the median.
- Threads multiply bandwidth, but hardly the rate of small calls. The mutex is the likely limit; this
  was not profiled.
- Spinning gains 29% in the median, but the ranges overlap. It needs a run on an idle machine.
- Wrong guess: polling was expected to remove two 40 us wake-ups from a round trip. The sleeping
  round trip took only 31 to 44 us in all, and polling gained about 20%. In four of the six polling
  runs the process used one core, not two, which suggests that the kernel had put both threads on one
  core, where they yielded to each other. The run that used 1.86 cores reached 52.7. Polling stayed
  off until it was measured with real daemons: see data-path.md.

## Details

- Timers are entries of a B-tree under the mutex. One `timerfd` is set only when the earliest
  deadline moves earlier; a cancelled timer costs at most one empty wake-up. An Asio timer may be
  changed only by its own thread, which would have needed a wake-up.
- The clock is `CLOCK_BOOTTIME`, so that a lease also expires while the machine is suspended.
- A task that alternates between the executor and `RunUnlocked` never returns to the event loop. An
  I/O thread therefore leaves its unlocked callbacks after 500 us and serves its descriptors.
- Asio's `async_wait` costs one `epoll_ctl` for each wait. In exchange a wait is level-triggered, so
  a connection needs no final read that returns `EAGAIN`, and can stop after four calls of 1 MiB.
