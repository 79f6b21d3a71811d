# Without a declared marker, generations can be mixed or missed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A pause or a failure between two files commits a mixed state. A last generation that is written in
  place after a file that was written once is refused. A rewrite that is faster than a clone is never committed. An
  open file that is overwritten keeps its committed version. A commit lacks a result that was deleted before its first
  precopy.
- **Cause:** The ends of generations are guessed. The first two cases look the same as correct programs that need the
  opposite decision.
- **Fix:** [The contract](../checkpoint-contract.md) infers nothing. `mayfly checkpoint` or a marker gives whole
  generations. Without them a commit is a state that a crash could have left, and `mayfly recover --commit previous`
  reverts it.
- **Test:** `tests/unit/staging/checkpoint_model_test.cc`;
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_recover_reverts_a_commit_from_the_middle_of_a_generation`.
- **Cost:** The archive holds the replaced files until the next commit, unless it fills up.
- **Failed attempts:** Two designs were rejected before they were built. Renaming the replaced files away leaves their
  names missing for a moment. Committing the current bytes of an overwritten open file would make every commit an
  instant, but replaces the whole file of an independent worker with a torn one.
