# With `--min-nodes`, rebooted nodes form a second store if the running marker is erased too

State: fixed

- **Found by:** a review of [the marker](operation-isolated-restarted-nodes-form-second-store.md) (a model).
- **Symptom:** Daemons that are restarted by hand become a ready, empty store while all running nodes are paused or cut
  off, if a reboot has erased their state directories and the directory of rank 0's secret file.
- **Cause:** They have the same files, and get the same answers, as at a first start with missing ranks.
- **Fix:** The marker is inverted. Rank 0 excludes ranks only after it has removed the user's `--first-start-file`, so an erased
  directory now prevents a second store.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_restarted_ranks_exclude_no_silent_rank`.
- **Cost:** A script that starts daemons by hand with `--min-nodes` must create that file.
- **Wrong guess:** This entry said that no fix was possible.
- **Not built:** A flag for the first start. A restart with the original command line would repeat it.
