# `$MAYFLY_ROOT` was a directory of the local disk on some hosts, and the job succeeded

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND on a launching host without a node lost what it wrote there, and so did workers if
  several hosts had several daemons each. Every run.
- **Cause:** Only a node's own mount directory was protected.
- **Fix:** On a host without a node, the monitor puts the path into the state of a dead node's mount. `run`
  exits with 121 if daemons share hosts so that some host has no mount at the path.
- **Test:** `tests/cluster/lifecycle/test_slurm_nodes.py::test_root_directory_fails_on_a_launching_host_without_a_node`;
  seen to fail without the fix. `MountPathsTest` covers the refusal.
- **Cost:** `run` no longer accepts several daemons on a host of a store with several hosts.
- **Failed attempts:** Refusing every difference between the hosts' paths also refused launchers that choose
  `--mount` for each host.
