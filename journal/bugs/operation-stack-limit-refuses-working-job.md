# Bring-up refused `ulimit -v` and `-d` under which the job had worked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `ulimit -s 1000000 -v 64000000`, or `ulimit -d 1500000`, gave exit code 121 with `--memory 256M`.
- **Cause:** [The estimate](operation-limit-above-memory-aborts-daemons.md) counted each thread with a stack of
  `ulimit -s`, and the arenas' `PROT_NONE` reservations for `ulimit -d` too.
- **Fix:** The threads of `mayfly` have stacks of at most 8 MiB, and arenas count only for `ulimit -v`.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_limits.py::test_high_stack_limit_needs_no_address_space_and_reaches_the_command`;
  seen to fail without the fix.
- **Cost:** The estimate is still for full thread pools, so it refuses some limits that suffice for a light job.
