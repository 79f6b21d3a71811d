# With `--min-nodes`, rebooted nodes form a second store if the running marker is erased too

State: open

- **Found by:** a review of [the marker](operation-isolated-restarted-nodes-form-second-store.md) (a model).
- **Symptom:** Daemons that are restarted by hand become a ready, empty store while all running nodes are paused or cut
  off, if a reboot has erased their state directories and the directory of rank 0's secret file.
- **Cause:** They have the same files, and get the same answers, as at a first start with missing ranks.
- **Fix:** None is possible while `--min-nodes` may exclude silent ranks at a first start. Keep the secret file on a file
  system that outlasts a reboot.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_restarted_ranks_without_running_marker_form_no_second_store`,
  expected to fail.
- **Cost:** None.
