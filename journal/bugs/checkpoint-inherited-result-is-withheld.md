# A closed result whose descriptor an idle child has inherited is not published by a restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacked it, and verified with a warning that named the copy in `.mayfly-partial` (2 of
  2 runs).
- **Cause:** Only the release of its handle closed a result.
- **Fix:** At the opener's `close`, the search of `/proc` tells whether only processes that have not written still have
  the file, neither mapped nor as a standard stream. Its contents are then a closed version, as if those had opened it
  again. [Other cases](checkpoint-reopened-result-is-withheld.md) remain.
- **Test:** `tests/cluster/test_checkpoint_limits.py::test_restart_publishes_a_result_that_an_idle_child_has_open`; it
  fails without the fix.
- **Cost:** The store cannot tell an idle child from one that will still write. If a commit precedes that child's first
  write, a restart publishes what the parent had closed, as a local disk would have it.
- **Failed attempts:** Two fixes were considered, and not built. Trusting every close of the opener publishes half files of
  `exec 3>out`. Failing the report also fails every program whose temporary file was open at a commit.
