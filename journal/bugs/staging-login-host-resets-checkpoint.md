# A login host without the archive's mount restored nothing, and the job replaced its checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Step 1 was committed over step 3, with exit code 0.
- **Cause:** `mayfly run` looks for the checkpoint itself, but its host was compared with the nodes only if it was
  one.
- **Fix:** With a checkpoint it is always compared.
- **Test:** `tests/cluster/lifecycle/test_unmounted_node.py::test_login_host_without_the_mount_does_not_restart_a_checkpoint`;
  it fails without the fix.
- **Cost:** none.
