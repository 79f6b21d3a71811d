# The slowdown of creates since cd7a033

Creating empty files had become 18-24% slower, although the request counts had risen by only 0.1-0.5%. One cause
was found and removed. It explains most of the loss with `makedirs`, and less than half of it otherwise.

## The cause that was found

Since `4ce9cd7`, each create starts a timer that announces the file as unsynced if it is still open after 200 ms.
An empty file has been closed long before, so the task does nothing. But every timer had a deadline of its own,
which costs an interrupt, a wakeup of an I/O thread, a `read` and a `timerfd_settime`. No request count shows that.

`strace -f -c` did. With 4 nodes and 2,000 creates, the calls of `timerfd_settime` rose from 605 to 2,355, and
those of `sendmsg` only from 27,095 to 27,268.

`18a891a` rounds the deadline down to a multiple of 10 ms, so these timers expire at most 100 times a second on
a node. An announcement now follows after 190-200 ms: never later than before, and still well after the 100 ms
in which the preload library closes a file without waiting.

## Rates

Thousands of creates a second, as median (min-max), on an otherwise idle VM with 32 cores of an AMD EPYC. The three
builds alternated in random order, with a new store for each run and the same `mayfly-bench`.

```sh
mayfly run --launcher local --nodes 8 --memory 2G --disk 0 -- mayfly-bench operations --suites empty,makedirs
mayfly run --launcher local --nodes 8 --memory 2G --disk 0 -- env -u LD_PRELOAD mayfly-bench operations --suites empty
```

| Phase | Runs | `cd7a033` | Without rounding | With rounding | Change from `cd7a033` |
|---|---:|---|---|---|---:|
| `create-makedirs`, preload | 16 | 38.2 (32.2-42.0) | 30.0 (27.7-34.2) | 36.3 (31.3-39.5) | -5% |
| `create-empty`, preload | 16 | 35.5 (33.2-40.4) | 27.1 (23.7-30.4) | 30.9 (26.0-32.7) | -13% |
| `create-empty`, FUSE | 8 | 18.4 (17.5-19.1) | 15.1 (14.0-16.2) | 16.2 (15.2-17.6) | -12% |

"With rounding" is `19f2a9a` plus the change of `18a891a`, and "without" is that with a granularity of 1 ns.
The median with `makedirs` is within its limit of 10%.

## What remains

`cost-of-correctness.md` continues this section with a bisection.

The other 12-13% of `create-empty` are not explained. It is the first phase on a new store and `create-makedirs`
is the fourth, so a cost of first use (heap growth, page faults, connections) would fit. That was not tested.

One pair of `perf record` runs of the `makedirs` suite, on a heavily loaded machine, had 47,811 samples at
`cd7a033` and 53,545 with rounding. No symbol gained more than 0.7% of the total:

| Symbols | Added samples | Probable source |
|---|---:|---|
| `malloc`, `_int_malloc`, `free` | 387 | More and larger coroutine frames: lock fence, directory changes, announcement |
| `scan_records`, `find_replica` | 378 | Each periodic report of the data process lists the damaged files of every local copy (`96a3991`) |
| `write_varint`, `read_varint` | 225 | `Inode` and `Attributes` have more fields |
| The map of timers | 77 | Still one entry for each create |

The scan of damaged files is the first thing to try: it runs throughout a job, also if no file is damaged. A count
of damaged files for each copy would avoid it.

## Attempts and wrong guesses

- A first comparison had 3 runs of each build, and a build without any announcement timer as an upper bound. It
  showed nothing: that VM was noisy (19.9-25.5k/s with rounding, 12.1-23.7k/s without, 19.8-26.7k/s without timers,
  25.9-31.1k/s at `cd7a033`), and its last run timed out. Many short runs in random order separated the builds.
- Timings and `perf stat` on the loaded machine were useless: the slower build was faster there, and the VM has no
  instruction counter.
- An extra mutation at create or close was suspected. The counts of `sendmsg` and `recvmsg` differ by under 1%.
- Build flags were suspected. Those of the release build have not changed.
- Directory times and the endpoint's traffic counters were suspected. `record_change` and the counting receiver
  each gained about 0.1% of the samples. Neither was switched off for a measurement.
- The scan of damaged files looked like a single check at the end of the job. Its samples cover the whole run.
- Not tried: a bisection (a build takes 90 s), huge pages, one queue instead of a task for each create, and a pool
  of coroutine frames.
