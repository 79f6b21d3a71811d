# With `--min-nodes`, rebooted nodes formed a second, empty store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Ranks 0 and 1 of 4, restarted by hand without their state directories, became a ready store
  beside the job's, in every run.
- **Cause:** They cannot tell a rank that is missing from one that runs elsewhere.
- **Fix:** While rank 0 is evicted, the running nodes connect to `--rendezvous` every 2 s, and make a bring-up
  there fail with their address. A partition between the two groups needed
  [a further fix](operation-isolated-restarted-nodes-form-second-store.md).
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_restarted_ranks_without_state_form_no_second_store`; seen
  to fail without the fix.
- **Cost:** None known; not measured.
- **Failed attempts:** Not built: requiring a majority fails when three of five nodes reboot in turn.
