# The shared-memory client

## Problem

Waking a thread costs about 40 us, and a FUSE operation takes several requests of two wake-ups each.
The kernel also serializes creates in one directory and writes to one file.

## Design

- **Slots and buffer.** Each process has 32 slots, and each slot owns 1/32 of the buffer, so one
  atomic bit mask allocates both. A second mask submits. There are no ring indexes for a client to
  corrupt: the daemon copies a request and checks its lengths and its handle.
- **Doorbell.** One byte on the connection's socket, sent only if the mask was empty. The socket's
  end also reports the client's death. An eventfd was only considered.
- **Finding the daemon.** The socket's abstract name is the mount's random source name. A name made
  from the device number could reach the old daemon of a reused number.
- **Mirror.** The daemon exports a name or attributes when a client's request has used them, so
  FUSE-only jobs touch none of that memory. The lease is published with each reply: a client that
  finds it expired sends a request, and no timer is needed. The client reads the lease before the
  tables and the clock after them; a lease read afterwards could be that of a later membership.
- **The daemon's death.** The supervisor's notice evicts a node before its lease expires. A robust
  mutex in the mirror, which the kernel marks before the supervisor can see the exit, makes clients
  stop in time without any help from the supervisor.
- **Pins.** A read-only open stores the file id in the client's table. When the daemon withdraws the
  attributes, it turns a pin into an ordinary reference, so recalls and hold reports are unchanged.
- **Close** does not wait unless writes are unpublished or a lock is held.

## Polling and piece size

A waiting client yields in a loop for up to 200 us. If that times out, or a yield takes over 10 us
because the core has other work, it sleeps at once for exponentially more of its next waits.
Transfers are cut into pieces of 256 KiB, up to 16 in flight.

One process, 8 local nodes, operations a second, median (range) of three alternating runs. Other jobs
kept the load average at 54 to 90 on 32 cores.

| Polling, piece | `stat`, uncached | Write 1 MiB | Read 1 MiB | Client CPU, ms |
|---|---|---|---|---|
| None, 256 KiB | 5052 (3217-5162) | 420 (121-511) | 845 (794-1206) | 620 |
| 50 us, 256 KiB | 3663 (3545-4150) | 399 (336-537) | 836 (816-1090) | 640 |
| 200 us, 256 KiB | 3993 (2431-4709) | 423 (423-692) | 1109 (787-1320) | 720 |
| 1000 us, 256 KiB | 4293 (2459-6271) | 372 (372-410) | 911 (770-1108) | 1020 |
| 200 us, 128 KiB | 3893 (2274-7933) | 368 (344-402) | 1087 (840-1357) | 720 |
| 200 us, 1 MiB | 5916 (4008-9708) | 481 (391-620) | 1047 (1006-1166) | 670 |

The piece size cannot affect `stat`, so those rows show the noise: about 50%. The table shows only
that polling for 1 ms wastes CPU on a busy machine. In a second run, at a load average of 31,
polling for 200 us raised one process's creates from 1349 (904-1484) to 1684 (1560-1835) a second.
The piece size has no measured gain: in both runs whole 1 MiB writes had the higher median. Both
constants need a run on an idle machine.

## Gain over FUSE

`mayfly-bench operations` with 16 processes on 8 local nodes, thousands of operations a second, median
(range) of three alternating runs, at a load average of 31 to 109 on 32 cores.

| | FUSE | Real descriptors | Placeholders, no polling | Placeholders |
|---|---|---|---|---|
| Create | 3.5 (2.6-4.2) | 3.6 (3.3-4.0) | 7.1 (6.6-7.5) | 7.3 (5.9-7.7) |
| `stat` | 12.0 (10.9-14.3) | 21.2 (21.1-22.5) | 18.4 (14.7-20.3) | 16.7 (13.4-23.6) |
| Remove | 3.8 (3.5-4.3) | 7.1 (6.8-7.7) | 7.9 (7.6-8.4) | 8.4 (8.0-9.0) |
| Write a small file | 2.6 (2.3-2.7) | 2.4 (2.2-2.5) | 4.2 (4.0-4.4) | 4.1 (3.7-4.2) |
| Read a small file | 5.8 (5.2-6.2) | 5.9 (5.8-6.1) | 8.1 (7.6-8.6) | 9.2 (9.0-10.7) |
| Write a shared file | 6.8 (4.9-6.8) | 7.6 (6.9-8.0) | 8.6 (8.5-9.5) | 9.7 (9.6-10.2) |
| Read a shared file | 12.0 (11.7-12.3) | 16.8 (14.9-17.1) | 16.1 (15.4-17.0) | 20.4 (15.9-20.6) |
| Open, read, close; cached | 20 (19-20) | 26 (23-31) | 357 (332-444) | 278 (91-382) |
