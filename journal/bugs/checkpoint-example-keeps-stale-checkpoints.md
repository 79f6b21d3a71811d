# The example kept the checkpoints of finished slabs after a restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The next job in that directory resumed from them, and put slices of the earlier data into its volume.
- **Cause:** A restart publishes results that follow the commit. Such a slab got no task, and only a task removed a
  checkpoint.
- **Fix:** The planner removes the checkpoints of finished slabs.
- **Test:** `tests/cluster/applications/test_application_tomography.py::test_planner_removes_the_checkpoints_of_finished_slabs`.
- **Cost:** One more listing for each scan and plan.
