# With `OMPI_MCA_plm=^rsh`, a cancellation ended the daemons at once

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--launcher mpi` under Slurm's `proctrack/cgroup`, the archive had none of six results after
  `scancel`. The same with `slurm,rsh`, or with `PRTE_MCA_plm=ssh` and Open MPI 4.
- **Cause:** Any `rsh` or `ssh` in the variable of either version was taken for a choice of ssh, which needs no
  [held step](operation-cancellation-ends-mpi-step.md).
- **Fix:** The value is parsed as a list that may be negated, and counts only if it excludes `slurm`. `PRTE_MCA_plm`
  counts unless `mpirun --version` shows version 4. Version 5 falls back to `OMPI_MCA_plm` (see
  PRRTE's `schizo_ompi.c`).
- **Test:** `LaunchCommandsTest.PlmSelectionIsAListThatMayBeNegated`, and the case `plm_variables` of
  `tests/cluster/lifecycle/test_job_signals.py::test_checkpoints_are_published_after_scancel_with_the_mpi_launcher`, which failed
  without the fix.
- **Cost:** One more run of `mpirun` if `PRTE_MCA_plm` is set.
