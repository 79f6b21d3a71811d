# With `--min-nodes`, rebooted nodes form a second store while all running nodes are paused or cut off

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** Daemons that are restarted by hand without their state directories become a ready, empty store.
- **Cause:** The [refusal](operation-restarted-nodes-form-second-store.md) must come from a running node.
- **Fix:** None is possible without state that outlives the reboot.
- **Test:**
  `tests/cluster/test_lifecycle_discovery.py::test_restarted_ranks_without_state_form_no_second_store[True]`.
  It is expected to fail.
- **Cost:** None.
