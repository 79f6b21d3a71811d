# A killed job with `--launcher mpi` left `/tmp/ompi.*` behind

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Open MPI's session directory stayed on each host after a kill that followed the bring-up.
- **Cause:** Only `mpirun` and `orted` removed it, at an orderly exit.
- **Fix:** The supervisors and the launch monitor remove it after the bring-up, since the daemons are no MPI programs.
  The teardown removes its parent if that is empty. This covers neither Open MPI 5, nor a kill during the bring-up, nor
  a further host on which `orted` runs without a daemon.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_launcher_loss.py::test_killed_open_mpi_leaves_no_session_directory`; seen to
  fail without the fix.
- **Cost:** Tools such as `ompi-ps` cannot find the daemons' `mpirun`.
- **Failed attempts:** With `--mca orte_create_session_dirs 0`, Open MPI 4.1 starts no task. A recursive entry in the
  cleanup list was rejected: it could be applied days later, when another `mpirun` has the same pid.
