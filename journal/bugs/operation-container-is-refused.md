# The check of the mount ended a container that had the store at another path

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Every process exited with 125 in a container with a private `/tmp` and its own `MAYFLY_ROOT`, in 2 of 2 runs.
- **Cause:** A regression of [the check on every host](operation-rebooted-node-exposes-local-disk.md), which tested the
  host's path whatever `MAYFLY_ROOT` was.
- **Fix:** A process whose `MAYFLY_ROOT` differs from that path is not checked.
- **Test:** `tests/cluster/lifecycle/test_worker_start.py::test_container_with_another_root_starts`.
- **Cost:** Such a process relies on the check of the process that started its container.
