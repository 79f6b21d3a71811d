# A job that COMMAND submitted used the first job's store

State: fixed

- **Found by:** an independent tester (a model), under Slurm.
- **Symptom:** on shared nodes, the second job's `mayfly up` failed with the advice to run `mayfly down`. That ended the first job's store, without a stage-out.
- **Cause:** `sbatch` passes the environment on, and `MAYFLY_STATE_DIR` had priority over the job's id.
- **Fix:** `run` and `exec` record in `MAYFLY_EXPORTED_FOR` for which job they set the variable, and commands of another job ignore it. A value that the user
  has set still counts everywhere: a chain of jobs may rely on its mount path.
- **Test:** `test_job_that_the_command_submits_has_its_own_store` in `test_slurm_jobs.py`; `StateDirectoryThatWasExportedForAnotherJobIsIgnored`.
- **Cost:** none.
- **Failed attempts:** the first rule made COMMAND lose its own store if the script had unset Slurm's variables, or changed `JOB_ID`. Another tester (a model) found that.
