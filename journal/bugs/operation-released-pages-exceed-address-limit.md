# Small files after deleted large ones aborted daemons under an accepted `ulimit -d` or `-v`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--memory 2G` and a limit 100 MiB above the lowest accepted one, a daemon aborted in `StoreHeap`.
- **Cause:** The page arena, the store heap and `malloc` release pages without unmapping them, so each can keep `--memory`
  mapped. [The estimate](operation-limit-above-memory-aborts-daemons.md) counted it once.
- **Fix:** Bring-up and `doctor` count it three times.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_address_space_limit_must_allow_for_released_pages`; seen to
  fail without the fix. The tester's workload takes minutes, and is no test.
- **Cost:** Under such a limit, `--memory` can be less than a third of it. Jobs that worked with more are refused.
- **Failed attempts:** Reasoned and rejected: unmapping free regions. One live block keeps a whole region mapped.
