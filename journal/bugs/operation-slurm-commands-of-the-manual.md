# Six uses of Slurm that the manual describes failed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom, cause and fix:**

  | Symptom | Cause | Fix |
  |---|---|---|
  | With `--launcher mpich`, no step of COMMAND started | Hydra's `srun` overlapped no other step | Every launcher that may call `srun` gets the variables that only `mpirun` had |
  | `srun --nodelist "$MAYFLY_HOSTS"` failed with qualified host names | The variable had the names of `uname` | It has Slurm's names where they differ by the domain |
  | `srun --jobid ID mayfly status` found no store after a requeue | Only the batch script has `SLURM_RESTART_COUNT` | A command from outside takes the job's latest directory. A script never does, so an earlier attempt cannot end a later one's store |
  | The mounts and directories of a killed job outlasted the next job's `up` and `down` | Each job has its own default state directory | Daemons and `down` restart the cleanup processes of the user's other default directories. Those remove a mount only once its store has ended |
  | `srun NAME` did not search a working directory in the store | The wrapper starts the task with `env --chdir` | It uses the lookup that steps with many arguments had |
  | A job that staged in its directory of submission exited with 122 | Its own `slurm-N.out` grew during the import | `mayfly run` leaves out its standard output and error, as it does its reports. The growing log of another job still fails it |
- **Test:** `test_slurm_jobs.py`, one for each row.
- **Cost:** a listing of `/tmp` for each command that uses the default state directory.
- **Failed attempts:** leaving out any log lost its earlier lines if COMMAND appended to the same name and the directory was staged back out, as another tester (a model) found.
  Staging such a log in again [lost the job's output](staging-stage-out-replaces-job-log.md), so the stage-out now reserves its path. Another one is staged in and back out as before, which replaces its later lines.
