# `ulimit -d` just above `--memory` killed all daemons after bring-up

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The store came up, and its daemons aborted under load.
- **Cause:** [The check](operation-address-space-limit-aborts-daemons.md) ignored stacks and arenas. An idle daemon
  maps 290 MiB with stacks of 8 MiB.
- **Fix:** Bring-up and `doctor` require room for the stacks of 128 threads more than the executor has, and for the
  arenas. This is an estimate: the shared memory of very many preloaded processes also counts towards `ulimit -v`.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_lowest_accepted_address_space_limit_kills_no_daemon`; seen
  to fail without the fix.
- **Cost:** With stacks of 8 MiB, a limit must exceed `--memory` by 1.1 to 1.8 GiB; some lower ones worked.
