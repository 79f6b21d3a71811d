# The batch host is one more node

## Problem

After 15 s without a heartbeat the daemons staged out and tore the store down. A pause or partition of
the batch host for 25 s therefore ended the store under workers on other nodes. After a real death the
opposite happened: [launcher-loss.md](launcher-loss.md) assumed that Slurm then ends the job, but a
`--no-kill` job stayed `RUNNING` on its other nodes.

## Options

- Stage out after 15 s as before, and only delay the teardown (the first prototype). The report then
  verifies while the job still writes, and the workers' later results depend on the owner's return.
- Wait a fixed 300 s. That still ends the store under workers, only later.
- Chosen: the drain saves results during the silence, and the final stage-out needs a cause.

| Cause | Evidence | Delay |
|---|---|---|
| `mayfly run` has exited | The launch monitor reads the end of its pipe | 2 s, in which Slurm's `SIGTERM` may arrive |
| The scheduler terminates the job | A signal to the supervisor, and 6 s of silence | The grace period, for the handlers |
| Slurm has removed the node | `squeue --nodelist` omits the job, and plain `squeue` lists it | At most 16 s |
| Nothing happens | No heartbeat, and no member's I/O counter changes | 300 s |

The lowest member decides from what it observes itself, so only the decision is replicated. Its
successor starts the 300 s again. A signal expires 60 s after the grace period: otherwise a warning
signal would turn a short pause hours later into the end of the job.

## The takeover is final

Before, an owner that returned during the daemons' stage-out kept its store, with a report already
written and its precopy directory removed. Now the decision is a phase of the plan that outranks every
heartbeat. A returning owner is refused, or finds the supervisors gone; it ends COMMAND and writes no
report. An owner whose COMMAND ends during a partition waits for the other nodes before its stage-out,
because a failed stage-out followed by a healed network and a teardown would destroy the results.

## Details that would have gone wrong

- `SLURM_JOB_ID` of one task of a job array is the id of the whole array, so `scancel` gets `ARRAY_TASK`.
- With `scancel` alone, the example ended as CANCELLED although it could have resumed. Slurm requeues a job
  after a node failure only without `--no-kill`, so the daemons now requeue one that has `--checkpoint`.
- `SQUEUE_PARTITION` and similar variables filter the output, which would look like a removed node.
- The daemons' logs vanish with the store, so they append their last message to the job's output file.
- The monitor waited forever for proof that a node without power had no daemon. It now gives up after
  10 searches without an answer, once its owner and the daemons of its host have exited.

## The order of the ending

The daemons first staged out, tore down, and only then called `scancel`. An independent check showed the
cost: a worker's `SIGTERM` handler recreated the former mount point with `mkdir -p`, wrote its result to
the local disk without an error, and the requeued job could not mount over that directory.

| Order | Why not |
|---|---|
| Signal, grace period, stage-out | A backlog above a third of `KillWait` is lost to `SIGKILL`. It is the planted bug `plan_ends_job_before_backlog` |
| Stage-out, signal, grace period, stage-out | The first stage-out ends the drain, so a handler's checkpoint is not committed, and its results have no precopies |
| `scancel --signal=TERM`, stage-out, `scancel` | Not tried: it has no deadline, but the handlers may end the job's steps in a state that differs from every other ending |
| Chosen: the drain saves its backlog, signal, grace period, stage-out | |

The second order remains for a job without a drain, or whose drain fails or stalls, because only the
final stage-out waits out archive faults and has a fallback directory.

A handler can still outlast the grace period. A mode-0 directory left at the mount point would fail its
writes, but nothing of the job survives to remove it. So the supervisor kills its node's workers before it
unmounts, as `mayfly run` kills COMMAND. A node that was cut off does neither; for that case the default
state directory has the restart count.

That covered only the ending by the daemons. When `mayfly run` itself ended a cancelled job, it killed its own
process group, which holds `srun` but not the tasks: Slurm refuses to cancel a step of a completing job. The
teardown request now tells the supervisors to kill them. After an ordinary exit of COMMAND nothing is killed,
since a script may have started a process that is meant to stay.

## A batch host that returns

The night check once saw every daemon of a requeued job die when the old batch host resumed. A requeue resets
Slurm's step counter, so the new daemons have the old step's id. My guess was that our own `SIGTERM` to `srun`
made it cancel that id. That was one of two causes.

| Fault of the old host | Who cancels | Evidence, with Slurm 22.05 | Outcome |
|---|---|---|---|
| Partition | `srun`, after the `SIGTERM` of a `mayfly run` that finds the store gone | The new test failed | Fixed: once Slurm has removed the node, COMMAND and the launcher get `SIGKILL`, each with `srun`'s helper process |
| Pause | `srun` alone, within 0.1 s, on reading the queued notice that its step is complete | 4 of 4 jobs; also 2 of 5 jobs without Mayfly | Stays, as an error |

Giving the daemons another step id was not built. The earlier attempt's workers may have used any id, and the
new workers' step is cancelled in any case.

The same check once saw a job stay active after its batch host had died just after the stage-out. The plan is
withdrawn before the teardown, and after the teardown no daemon exists. Keeping the plan longer would only
shorten that window by milliseconds, so it is a documented limit of `--no-kill`. No result is at risk in it.

## Results

One run each, on a busy machine, with four nodes in network namespaces.

| Fault | Result |
|---|---|
| Pause of the batch host for 25 s under a writer | No error; all 874 closed files and every synced byte archived; exit code 0 |
| Partition for 25 s | The same, with 886 files |
| Power loss of the batch host, `SlurmdTimeout=10` | Staged out, and the job ended 37 s later |
| `mayfly run` killed while another node is without power | Nothing left after 26 s |

## Limits

The I/O counter sees calls on open files. Workers that only compute, or read cached pages, for 300 s
under a silent batch host lose the store; `--silence-timeout` raises that.
