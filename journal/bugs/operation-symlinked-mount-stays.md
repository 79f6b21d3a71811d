# Teardown left a dead mount if `--mount` was a link to another file system

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run with a killed supervisor.
- **Cause:** `is_mount_point` compared the link's target with the link's parent.
- **Fix:** It resolves the path first.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_restart.py::test_teardown_removes_a_dead_mount_behind_a_link_to_another_file_system`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
