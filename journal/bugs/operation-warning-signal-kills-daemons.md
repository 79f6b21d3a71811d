# A warning signal other than `SIGUSR1` or `SIGUSR2` killed the daemons of all nodes

State: fixed

- **Found by:** an independent tester (a model), with `scancel --signal=ALRM` under Slurm.
- **Symptom:** Slurm sends a warning to every step, and so to all supervisors. `SIGALRM`, `SIGQUIT` and `SIGRTMIN` killed them, and
  the store lost all its data while the job ran on. With `--signal=B:`, the same signals killed `mayfly run`, and with it COMMAND.
- **Cause:** our processes blocked a list of five signals, and left the others at their default actions.
- **Fix:** the supervisor, the data process, the launch monitor, the cleanup process, the Slurm tasks, srun's prolog and epilog and `mayfly run`
  block every signal whose default action ends a process (`block_warning_signals`). Launchers start with that mask. A launched daemon also blocks
  `SIGTSTP`. `mayfly run` forwards all warnings. Three more mistakes of the kind:
  - `mayfly run` blocked signals only after it had checked the archive's paths.
  - The probes that show whether COMMAND has had a signal had to die of it. `SIGQUIT` would have dumped their cores, and `SIGURG` ends
    nothing. They now block the signals, and `mayfly run` reads their pending sets.
  - The lease gate took any `SIGRTMIN` for the expiry of its timer, and refused the running archive call.
- **Test:** `test_user_signals_end_no_process_of_a_store`, `test_signal_reaches_its_receivers_once` and
  `test_store_serves_the_handlers_of_any_warning_from_slurm` in `test_job_signals.py`; `SameSignalFromASchedulerRefusesNoCall`.
- **Cost:** `kill -ABRT` no longer gets a daemon's core dump; `gcore` does. The signals 32 and 33, which glibc lets no program catch or block, are left alone.
- **Failed attempts:** none.
