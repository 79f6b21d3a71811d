# The lifetime of a declaration

## Problem

A declared cut must be a state from within the call. `mayfly_checkpoint()` and markers are system calls, which cannot return
before their daemon replies. `mayfly checkpoint` is a network client: it leaves a silent daemon, and it can be killed. Its
request then stayed behind, and [committed a later state](bugs/checkpoint-stale-declaration-commits-later-state.md). Its timeout also
[failed every long cut](bugs/checkpoint-command-times-out.md).

## Options

Only the last was built, so the others have no numbers.

| Option | Assessment |
|---|---|
| Cancel the request when its connection closes | A resumed daemon can run the round before it sees the close, and a partition hides the close |
| Give the request a deadline | It rests on two clocks, and limits the cut's duration again |
| Bind the request to the daemon's lease | The command leaves after 2 s, which need not end the lease. It does not cover a killed command |
| Let the repetition cancel the first request through the leader | The last request of a failed command has no repetition. Successors would need the table |
| Use the mount, like the C API | The command would hang with a paused daemon, and fail on a host without a mount |
| **The caller proves that it still waits, after the scan** | It needs no clock and no state beyond the session. Each doubt drops the request |

## The proof

The trigger is listed before the scan, so the call began before the cut's instant. `ConfirmLock` follows the scan. The node then
answers the current poll, and waits for the next one. The client sent that after the instant, so it had not returned. The mere
arrival of a poll proves nothing, because it may have waited in the socket of a paused daemon.

A missing proof fails the round, which is repeated without the request. Telling the leader only to ignore the trigger would
save that round, but the case is rare, and a failed round needs no new message.

Polling removed a side effect of the old timeout: a daemon that is cut off from the others still answers. It now refuses the
poll while it has no lease, so that the command turns to the next one.

## Long rounds

The leader sends `RenewLock` from the scan's own steps, at most eight times in each `--io-timeout`. A timer would also renew
the lock of a scan that is stuck. A renewal never revives an expired lock. It restarts the timeout of a waiting call, but only
in four rounds, so that rounds which always fail at their end still give an error.
