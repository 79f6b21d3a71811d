# Two jobs that started at once with one `--mount` wrote into one store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In 4 of 54 starts; in none of 190 after the fix.
- **Cause:** Nothing excluded another process between the check and the mount.
- **Fix:** Both happen under an `flock` of the directory.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_teardown.py::test_bring_up_waits_for_a_simultaneous_mount_at_its_directory`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
