# The cost of a call: the event loop, the executor's owner and allocation

## Problem

For small calls one I/O thread did as much as many: the others spun and slept on the executor's mutex, and the protocol's
state moved between cores. A create and its close cost about 300 µs of processor time in 11 messages, with no function above 3%.

All figures are from a 32-core VM that was busy with other work (load 12 to 78), so **only differences in processor time and
in system calls are reliable**. Variants ran in turn, on loopback, with preloaded clients that wrote through FUSE. A cell is the
median and the range, in thousand calls a second. No variant has been timed on an idle machine.

## The event loop

Asio called `epoll_ctl` for each wait. `Poller` keeps a descriptor registered until an event finds no waiter, and a post writes
to an eventfd only if its thread sleeps. Three daemons with one I/O thread, six clients, three runs, load 13:

| | `epoll_ctl` for a create | Create | First stat | Write 16 KiB | Daemon µs for each of the three |
|---|---|---|---|---|---|
| Asio | 15.8 | 10.6 (10.5-11.3) | 54 (54-60) | 39 (35-40) | 323, 56, 67 |
| `Poller` | 0 | 10.9 (10.6-12.0) | 64 (62-66) | 51 (47-57) | 313, 47, 58 |

## Who runs the executor

- **Mutex:** each thread waits for its turn.
- **Queue:** an I/O thread that finds an owner queues its callback and goes on. The owner serves others for at most 50 µs and
  one batch. Copies and system calls return to the posting thread.
- **Home thread** (chosen from three I/O threads on): contention wakes a thread that stays the owner until it has been idle for
  200 µs. After a step of 2 ms it assumes that its core is shared, and stays away for 50 ms.

Two daemons, eight clients, four runs, load 33:

| I/O threads | Design | Create | Write 16 KiB | Write 128 KiB | Write 1 MiB | Read 1 MiB |
|---|---|---|---|---|---|---|
| 1 | Mutex | 8.1 (6.5-10.1) | 31 (26-39) | 8.8 (7.6-16.2) | 2.4 (2.2-3.0) | 7.3 (6.5-11.3) |
| 1 | Queue | 7.7 (6.0-9.4) | 33 (28-38) | 8.9 (7.5-12.7) | 2.4 (2.1-2.9) | 8.9 (7.7-9.3) |
| 1 | Home | 8.7 (6.5-11.2) | 34 (30-39) | 10.1 (5.8-13.9) | 2.7 (2.2-3.0) | 8.0 (5.3-11.6) |
| 2 | Mutex | 9.3 (5.0-10.3) | 29 (26-35) | 11.2 (8.3-13.1) | 3.4 (2.5-3.8) | 10.8 (8.3-15.4) |
| 2 | Home | 9.3 (6.1-12.1) | 29 (18-44) | 9.7 (7.0-20.8) | 2.6 (2.3-3.9) | 10.8 (6.1-15.0) |
| 4 | Mutex | 8.4 (7.3-11.5) | 26 (24-28) | 10.6 (8.3-12.9) | 3.2 (2.5-4.0) | 12.1 (7.8-15.1) |
| 4 | Queue | 7.8 (6.8-9.8) | 26 (22-33) | 11.5 (6.7-14.3) | 3.6 (3.1-4.0) | 13.0 (10.1-14.5) |
| 4 | Home | 9.7 (5.4-12.2) | 37 (25-49) | 16.8 (7.5-21.3) | 3.3 (2.3-4.3) | 10.4 (8.3-17.5) |

The queue alone gains nothing, which points to the movement of state and not to the waiting. With four threads the home thread
gains 1.4 and 1.6 times on writes of 16 and 128 KiB, and nothing on large transfers. Its worst runs are mostly below the mutex's.
It costs processor time where it does not gain: 565 against 454 µs for a create, and 621 against 510 for a large read.

A post can now return before its callback has run. The first build aborted with `bad_weak_ptr`, because the end of a
shared-memory session called `shared_from_this` inside such a callback.

## Allocation

`malloc` and `free` were 8 to 10% of all samples. `AllocationCache` halves that. Two daemons with one I/O thread, seven runs, in
daemon µs for each call:

| | Create | First stat | Write 16 KiB |
|---|---|---|---|
| Without | 254 (238-279) | 45 (41-52) | 56 (51-59) |
| With 512 KiB | 230 (208-253) | 42 (37-45) | 51 (43-57) |

An [earlier cache](data-path.md) of coroutine frames alone had shown no gain in rates.

## What did not help

| Change | Result |
|---|---|
| Huge pages for the program's code; for the heap | 513 and 502 against 509 µs for a create, at load 78. I had expected TLB misses behind the flat profile |
| `glibc.malloc.tcache_count=1000` | 523 against 509 µs, in the same run |
| Bulk threads that poll for 50 µs after queueing a callback | Lower medians than the home thread alone in all seven loads |
| Varints through a local buffer, and waking the inspection threads outside the executor | Within the noise. The codec stayed at 3 to 4% of the samples |

## What remains

- Each polling thread spins for 1 ms after a request. So four threads use two to four times the processor time of one for each small call.
- Not built: sends that wait for the end of a turn of the loop (socket calls are 13% of a create), several FUSE readers, and cheaper
  timers (0.5%). [Partitions](partitions.md) came later.
