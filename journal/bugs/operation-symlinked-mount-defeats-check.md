# A worker on a rebooted node wrote to the local disk if `--mount` was a symlink

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exited with 0 without that worker's result, in 2 of 2 runs.
- **Cause:** The preload library compared the device of the link's target with that of the link's parent, so a target in
  another file system passed for a mount point.
- **Fix:** It resolves the path first.
- **Test:** `tests/cluster/lifecycle/test_worker_start.py::test_symlink_to_a_directory_of_another_file_system_is_refused`.
- **Cost:** Three system calls at the start of a process.
