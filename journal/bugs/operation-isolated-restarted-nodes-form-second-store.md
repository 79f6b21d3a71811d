# With `--min-nodes`, rebooted nodes formed a second store while all running nodes were paused or cut off

State: fixed

- **Found by:** a review of the design (a model).
- **Symptom:** Daemons that were restarted by hand without their state directories became a ready, empty store.
- **Cause:** The [refusal](operation-restarted-nodes-form-second-store.md) had to come from a running node.
- **Fix:** Rank 0, which every new store needs, syncs a marker beside the secret file before bring-up. While a marker
  exists, or none can be created, no rank is excluded. If a reboot erases the secret file's directory too and the
  file is copied there again, nothing tells the restart from a first start.
- **Test:** In `tests/cluster/lifecycle/test_lifecycle_discovery.py`,
  `test_restarted_ranks_without_state_form_no_second_store[True]` and
  `test_stale_running_marker_requires_all_ranks_and_ends_with_the_store`; seen to fail without the fix.
- **Cost:** `--min-nodes` has no effect on daemons that are started by hand if the secret file's directory is
  read-only, or after a store with the same address was killed and left its marker. The error names the file.
