# Bring-up failed on a login host that could not create the nodes' `--mount`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit code 121, in every run.
- **Cause:** The [fix for such hosts](operation-root-is-local-directory.md) made every error fatal.
- **Fix:** A path that the user cannot create or write to needs no protection.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_nodes.py::test_login_host_need_not_be_able_to_create_the_mount_directory`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
