# Checkpoints: which state, and how to commit it

## Problem

A requeued job needs a whole generation in the archive, under the files' own names, after a kill at any moment.
The store has no snapshots, the archive may be slower than the program, and programs do not say when a
generation is complete.

## Taking a snapshot

| Option | Assessment |
|---|---|
| Copy-on-write in the store | Exact, but it changes every write path and the accounting of space |
| Delay the program's writes | Turns the archive's speed into the job's |
| Copy, then check that nothing changed | Never ends if the archive is slower than the program |
| **Two equal scans; keep the files open; after one failure, clone them within the store** | Renames and deletions cost nothing. Only programs that rewrite in place pay for a copy |

In the simulator, with an archive that needs about 7 s for a generation that is rewritten every 4 s, all five
layouts keep committing. The test recovers a copy of the archive before every rename and unlink.

Two equal scans were not enough. With 4,096 independent workers, each replacing its file every 30 s, no two
scans are ever equal, and the archive had no file after 75 s. Such a directory is now cut at the end of one
scan: its files are held open, and the next scan adds the changes with earlier ctimes. Committing each file by
itself was rejected, because a worker's marker could overtake its state.

## Committing

A directory cannot be swapped atomically on NFS or Lustre, and a symlink to a generation's directory would write
restored files back. So a manifest commits, and idempotent renames apply it.

A paused leader's late `unlink` could delete a later file of the same name, typically the marker. A rename into
a trash directory would be a perfect fence, but crosses directories for each file. Removals instead use the path
`FENCE/../../NAME`. An NFS client resolves that from its cache for up to 0.5 s, or longer if it pauses just
before the call; the next restore then finds the file missing, and fails.

## Finding the end of a generation

A state of one instant can have new parts beside the old marker. Each rule below has a program that it gets wrong.

| Rule | Counterexample | Outcome |
|---|---|---|
| Wait for a pause | A straggler pauses longer than the program does | Kept as the weakest rule |
| The newest small file of a commit is a marker for good | `config.json`, written once after the first state: never committed again. `meta.json`, written first: every commit mixed | It must be confirmed, and is dropped on evidence |
| Two pauses of 20 s disprove a marker | Two stragglers | Removed |
| A marker has at most 1/16 of the largest size | 20 KB beside 200 KB | 1/4 |
| The newest file is the last one written | A log after the marker | Files that grow are ignored |
| Siblings are overwritten together | Independent workers, incremental checkpoints | Strict only after it has been seen |
| A close ends a write | The kernel closes a killed process's files | See the entry on killed writers |

I first believed that inference could be complete, and the independent check disproved it three times in ten
minutes. So `--checkpoint-marker` makes it exact, and a refused last state goes to the partial directory.

The same check found that all new directories were renamed in one stage, so a child could precede its parent.
The simulated layouts had only one level.

A test then failed in 4% of runs on a busy machine. `echo > DONE` closes a duplicate before it writes, so a scan could
find the marker closed and empty. It then grew, counted as a log, and the next unmarked state was committed. Growth from
size 0 is now no append. My first guess, a late change of the other file's ctime, was wrong in 300 of 300 tries.

## A marker before the closes

Ranks can write their parts, pass a barrier, and close them only after one rank has written the marker and
pruned. New open files were left out, so the bare marker replaced the last whole generation.

| Option | Verdict |
|---|---|
| Wait for every new open file | Not built: a log that stays open would delay the first commit by 30 s |
| Wait for open siblings of closed files | Not built: a program without pauses has always opened its next part |
| Wait for those whose ctime precedes the marker's, and for those whose siblings were only removed | Built. The reproducer keeps its five files, with `write` and with `msync` |
| Wait for every one that precedes the marker, until it has outlasted a second marker | **Replaced the sibling rule**, under which a first generation with one open part was committed as a bare marker |

A log and a single part look the same until the second marker, so a log now delays the first commit by up to 30 s.
That timeout used to run from the file's creation, so a part that took longer to write was never waited for. It now
runs from the marker, and a marker that is the only change has none.

## A false marker at the end

`state`, then `config.json`, and later `state` alone from a termination handler: the files are those of a program
that was killed just before its second marker. While the program runs, a pause of 20 s tells them apart.

| Option | Verdict |
|---|---|
| Count the end as an unlimited pause | Not built: a kill before the second marker would commit new parts beside the old marker |
| Accept if COMMAND has called `exit` | Not enough: `srun` does so for killed tasks, and a shell dies while its workers' handlers run |
| Accept if the last write has followed the termination signal, or COMMAND has exited without one | **Built**, if the marker was seen once and all other files have been replaced |

Both `mayfly run` and the leader's supervisor report the signal's time, because Slurm may signal only the steps.

## Two jobs that start together

Both recoveries found no lock file, and each job then replaced the manifest's owner, as a restart does. In 2 of 9 runs
neither was refused at its start. A starting job now creates the lock file exclusively and writes its id into it, and is
refused if it finds another id. An empty file is accepted, since the job's own failed attempt can leave one. So a window
of one write remains, in which only the check of the manifest's owner stops one of the jobs, at a commit.
