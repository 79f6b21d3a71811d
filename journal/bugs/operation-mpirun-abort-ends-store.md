# With the mpi launcher, one host's crash deleted the whole store

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run on 66 hosts, and in 2 of 6 on 4 hosts, `mpirun` aborted, and each supervisor
  without a stage-out plan tore its node down.
- **Cause:** Open MPI launches and routes through a tree of hosts, and the supervisors took the loss of their
  tasks for the end of the job.
- **Fix:** `mpirun` gets a flat tree. After the launcher's loss, the daemons of any `mayfly run` stay until
  the job ends, and those of `up` until `down`. Under a scheduler, `up` still ends with `mpirun`, because
  nothing else tells it that the job has ended.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_launcher_loss.py::test_store_from_up_outlives_mpirun`; seen to fail
  without the fix. So was `test_crash_of_one_host_ends_no_task_of_another`.
- **Cost:** `mpirun` opens all ssh sessions itself; not measured. A job without `--stage-out` whose host dies
  keeps its daemons for `--silence-timeout`.
