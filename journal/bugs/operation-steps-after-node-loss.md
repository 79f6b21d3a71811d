# After a node's death, a repeated `srun` and a second store never started

State: fixed

- **Found by:** an independent tester (a model), who followed the README.
- **Symptom:** the repeated step waited until the time limit. The job's next `mayfly run` named every rank as missing. After the crash of a data process,
  `srun` still placed tasks on its dead mount.
- **Cause:** Slurm removes a dead node from a `--no-kill` job, but the job's variables keep its first size. The wrapper of `srun` asked only whether a supervisor exists.
- **Fix:** if a node does not confirm its data process, the wrapper asks Slurm for the job's nodes, lowers the node count, and excludes dead mounts where the step fits without them.
  `up`, `run` and `doctor` count the remaining nodes too. A step without a size of its own keeps its task count, with `--overcommit`. Fewer tasks would balance
  better, but `srun worker $SLURM_NTASKS` has the old count in its arguments, and would omit work with exit code 0.
- **Test:** `test_step_keeps_its_task_count_after_the_loss_of_a_node`, `test_store_starts_on_the_nodes_that_the_job_has_left` and
  `test_steps_avoid_the_mount_of_a_crashed_daemon_unless_they_need_its_node` in `test_slurm_jobs.py`.
- **Cost:** three calls of Slurm's clients for each bring-up, and for each step after a fault. Supervisors have one more request.
- **Failed attempts:** the lower node count alone passed a test in which no step ran at the node's death. But Slurm 22.05 still listed a failed step 60 s later, also after
  `scancel`, and its processors blocked the next. So the step also gets `--overlap`.
  The first version also took `--ntasks-per-core` for a size, and so silently started fewer tasks. It excluded a dead mount from steps with a range of nodes or
  a `SLURM_HOSTFILE`, which then failed. Another tester (a model) found those. A step with more `--ntasks` than other nodes still uses the dead mount, since the wrapper does not count processors.
