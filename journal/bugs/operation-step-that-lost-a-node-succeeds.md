# A step that had lost a node exited with 0, so the job succeeded without that node's results

State: fixed

- **Found by:** a review of the manual (a model), which told users to check their results themselves.
- **Symptom:** With Slurm 22.05, `srun` exited with 0 in 5 of 6 trials: always with `--no-kill`, and without it if the
  other tasks had finished.
- **Cause:** `srun` marks a failed node's tasks as exited, and only `_task_finish` (`src/srun/launch.c`) sets its exit code.
- **Fix:** The wrapper gives `srun` a prolog, which records the step's nodes, and an epilog, which kills `srun` if the job no
  longer has one of them. Both then run the script that they replace. They wait for a silent controller for 10 minutes,
  and then fail the step.
- **Test:** `tests/cluster/lifecycle/test_slurm_steps.py`.
- **Cost:** Two calls each of `squeue` and `scontrol` for each step. A step also fails if the node's tasks had finished,
  and in a heterogeneous job if any node of the job dies meanwhile.
- **Failed attempts:** An epilog alone, with `SLURM_NODELIST` as the step's nodes. The source seemed to say so, but it has the
  job's first nodes, so every step failed once any node had died. In the epilog Slurm has already forgotten the step.
- **Not built:** A parent process that reads "Node failure on" from srun's standard error. It would change the process id
  and the order of the two output streams, and a signal to the group would reach srun twice, which srun takes for an abort.
- **Trap:** `_run_srun_script` copies the command into 1,024 pointers without a check. The wrapper therefore packs a
  longer command into a few arguments of `sh`.
