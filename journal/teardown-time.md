# The time that a full node takes to exit

## Problem

Slurm drains a node whose step survives `SIGKILL` by `UnkillableStepTimeout`, 60 s by default. A daemon
exits with up to 176 GiB of memory and a disk file of nearly 2 TB, which the kernel frees on one core.
Only empty stores had been timed.

## Measurements

`benchmarks/teardown.py`, three runs each, on a VM of 32 cores with a load of 28 to 41.

| Case | Wall time, s | Processor time, s | Scaled |
|---|---|---|---|
| 11.5 GiB, all in huge pages | 0.12, 0.13, 0.20 | 0.12 to 0.16 | 2 s for 176 GiB |
| 11.5 GiB with `PR_SET_THP_DISABLE` | 1.64, 2.25, 2.32 | 1.57 to 2.28 | 25 to 35 s |
| 5.7 GiB on disk | 0.65, 0.80, 0.92 | 0.02 to 0.06 | 214 to 301 s for 2 TB |

The disk was expected to be the harmless part. Its time is waiting, not computing: the VM's ext4 has no
journal and is mounted with `discard`, and then discards each extent synchronously. To separate that from
the file system's own work, an `O_TMPFILE` file was grown to 1.8 TB with `fallocate` in the disk tier's steps
of 256 MiB, on a sparse loop device, and closed. It had no data, so its extents were unwritten.

| File system | `close`, three runs |
|---|---|
| ext4 | 0.14 to 0.15 s |
| ext4 with `discard` | 0.13 to 0.14 s: the journal's commit discards later |
| XFS | 0.06 ms: inodes are freed in the background on this kernel (7.3) |

## Options

| Option | Verdict |
|---|---|
| Free the arena with `MADV_DONTNEED` from several threads, or truncate the file, before the exit | Not built. The timeout starts at `SIGKILL`, after which no code of the daemon runs |
| `process_mrelease` from the supervisor | Not built: Slurm kills the supervisor too |
| Free memory and disk during `KillWait` | That time belongs to saving results, which needs the data |
| Keep the file's descriptor in a socket cycle, so that the kernel's garbage collector closes it | Not built. The data would outlive the job by an unknown time |
| **Keep the exit as it is, and let `mayfly doctor` name the two slow configurations** | Chosen. With huge pages and an ordinary file system the margin is 25-fold |
