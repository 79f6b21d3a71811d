# Tests that failed if a process stalled

CI runs the cluster tests at a load above 100, and [one test failed there](bugs/client-mount-changes-end-fast-path.md). The question was which others rest on
a process not stalling. Repetition does not find them: a run of the 2,700 short tests at a load of 25 to 90 had no such failure. So stalls were injected.

## Why the tests' processes stalled

Linux divides the processors among sessions. Each daemon has one, but all 24 workers of pytest and their clients shared one, and so got one daemon's share together.
In a model on two cores with eight other busy sessions, 20 ms of work took 320 ms beside three busy processes of its session, and 120 ms in a session of its own.
A sleeping process with its own session never woke more than 0.2 s late at a load of 86. Each worker now starts a session.

## Injections

| Injection | Tests | Failed |
|---|---|---|
| 3 s after each pause of a process, and 2.5 s in each `sleep` of a test | 295 | 21 |
| No `sleep` of a test waits, as if everything else stalled during it | 199 | 2 |
| A client begins each asynchronous call 1.5 s late | 109 | 1, and 9 that only became slow |
| Each daemon stops for 0.7 s about every 7 s | 2,670 | 24, in four files that were newer than the programs. With the current programs, none |

| Cause | Repair |
|---|---|
| Two nodes were paused one after the other, so the first could be evicted in between (9 places) | `pause_process` signals all before it waits |
| A `sleep` stood for "the client's call has begun" (3 tests) | They wait for the client's system call or the state of its slot |
| A bound of 1.9 I/O timeouts left 2.7 s, and another test had to end within an I/O timeout of 5 s | The timeouts are 8 s and 30 s. The ratio is the same |
| A forked child exits with 1 on [some workers](bugs/tests-forked-children-exit-with-1.md). That needs `-v`, with which xdist runs other code on a worker first | `os._exit(0)` |
| The supervisor of a paused daemon had to ask the other daemons before they exited. Otherwise it waits 12 polls, over a minute, since its daemon may hold a stage-out plan | The test ends that node's task first |

## What still rests on time

Most of these test a timeout of the product, so a longer stall changes the right answer:

| Tests | Tolerated stall |
|---|---|
| The order of inotify events in `test_deferred_creates.py` (2 functions) | 0.9 s: a rival [waits 1 s](bugs/client-announced-call-loses-event.md) for an announced call |
| `test_job_finishes_if_the_only_signalled_supervisor_replies_first` | 0.8 s: the query of a supervisor has 1 s |
| `test_first_open_of_a_predicted_file_sends_no_request` | 1 s, for the predictions to arrive. No counter shows that they have |
| A killed process is not reaped while a node of two is paused (2 tests) | About 6 s: the last node then gives up |
| Any test that counts requests or evictions | A daemon may stall for less than its lease of 2 s |

Accepting either outcome after a measured stall was rejected: a bug that makes a call wait for the timeout would pass.

## A second fault that came after the backfill

`test_second_fault_during_backfill` failed once with the state `degraded`. It waited for 10 operations of rank 0 before its second fault, while a limited link
made the backfill last 5 to 11 s. That wait usually takes under 1 s. It took about 8 s in the failed run, and in one of four runs of `cd47aa63`, so the backfill could end first. Probably
the rank's workers wait for the limited link; that is not traced. The test now waits for 20 operations of any rank without a fault. With 10, that took 0.1 to 0.5 s in 20 runs, in none of
which rank 0 stalled.
