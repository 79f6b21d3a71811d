# After `SIGTERM` to all, the last daemon can wait for a minute

State: open

- **Found by:** an independent tester (a model), once.
- **Symptom:** one daemon outlasted the others by a minute. Slurm's `SIGKILL` then leaves its files.
- **Cause:** that run was not traced. One way is shown: the daemon holds the job's plan, has no lease because the others have exited, and waits for 12 polls of 5 s for the stage-out.
- **Fix:** none yet. A limit of the grace period would discard results that a paused holder of the plan could still save. It is safe to end once all other data processes
  are known to have exited and this one has not become a sole survivor. That takes a lease and a poll, which with the grace period still exceeds the default `KillWait`.
- **Test:** `test_last_daemon_ends_soon_after_sigterm` in `test_job_signals.py`. It is expected to fail.
- **Cost:** none.
- **Failed attempts:** none was built.
