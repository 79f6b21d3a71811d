# Checkpoints infer nothing

It replaces the rules of [checkpoints.md](checkpoints.md) and the policy in [checkpoint-cuts.md](checkpoint-cuts.md). The
cut and the archive's format stay.

## Problem

The drain guessed where generations end, which open files are logs, and which files are siblings. Each fix of a wrong
guess made another, and nine bugs stayed open because two programs with the same calls need opposite decisions. An
independent review (a model) measured the default: a program that rewrites `model` and then `optimizer` and is killed
between them resumed with generations 4 and 3, and exited with 0, in 3 of 3 runs. Some commits were states that the
directory never had: an open file kept its committed version, or a removed file stayed beside later appends.

## Options

| Option | Verdict |
|---|---|
| More rules | Rejected: the calls do not have the information |
| Refuse `--checkpoint` without a trigger | Rejected: documented jobs would stop, although a crash-safe program is right with any true instant |
| An undo layer in each shard, and a new archive format | Not built. It would remove the two scans, which the review measured at 0.02 s for 1,024 files and 3 s for 65,536; the faults were in the rules |
| **Each commit is one cut; time only chooses among cuts; an unclosed file is named and stops the restart** | Chosen |

## Decisions

- **An unclean state at a failure is not committed.** A preempted job is often stopped within a write. Committing that
  state would make its requeued attempt exit with 122, where the commit before it resumes unattended. It goes to the
  partial directory. A success is a declaration, so its state is committed, and fails the job if it is unclean.
- **The interval counts from the first change**, not from the last commit. A generation that takes less than the interval
  to write is then never cut in its middle while a file is open.
- **Unwritten handles come from the nodes.** The inode shows unsynced writes, but a handle whose data is still in a
  buffer looks like a closed file whose release is late. Each node lists such handles when it confirms the lock. That
  needs no bit in the inode and no message on the path of an `open`.
- **A declaration is a trigger like a marker's**, not a call to the leader. So concurrent calls share a round, survive the
  leader's death, and hold no receive credit. The first one repeats its round, so that every node knows of it before it
  returns. The manifest carries it to the next attempt, which would otherwise commit the middle of its first generation.
- **Kept commits are differences.** Linking all files would change their ctimes, which an overlapped restore takes for a
  change of its source. A selection is an ordinary commit, so a kill within it is repaired like any other.
- **The latest clean cut is not superseded by an unclean one**, so a slow archive does not age the last clean commit.
- **Appends after the last marker keep COMMAND's exit code.** They are no longer committed, and 123 in place of 99
  [ends a chain of jobs](bugs/checkpoint-rotation-replaces-exit-code.md). They are saved as partial, with a message.
- **Two rules that only skip instants stay:** the emptying of a marker declares nothing, and an emptied directory is not
  committed undeclared.

## Costs

- A program that prunes after its marker needs archive space for three generations.
- Without declarations, an overwrite of an uncommitted file now waits for its clone. In return, a change no longer sends
  a message to the leader and its successors, and a fast rewriter gets commits.
- An open log needs `--allow-unclosed`, and parts must be closed or synced before their marker.

## Tests

`tests/unit/staging/checkpoint_model_test.cc` makes random calls under node faults and clock steps, and kills the job at
each rename in the archive. The restored tree and its unclosed files must equal the model's at one instant, a declared
one if there are any. `unclean_commit_test.cc`, `undeclared_commit_test.cc` and
`tests/cluster/checkpoint/test_checkpoint_contract.py` have the single rules. The tests of the inference that older
entries name are gone with it.

With 300 seeds, the model test found that a declaration failed at once if a holder of the plan had just died; it now
retries. It also first demanded a commit for an `open` that had written nothing. That was the test's mistake: the clean
commit before it has the same bytes.
