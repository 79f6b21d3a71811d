# After `SIGTERM` to all daemons, one once kept its mount for a minute

State: open

- **Found by:** an independent tester (a model), in [a check of partial failures](../partial-failure-check.md).
- **Symptom:** Seen once.
- **Cause:** It found no holder of a job's plan, and waited for one (`is_needed_by_job` in `src/daemon/supervisor.cc`).
- **Fix:** None was tried. After `SIGTERM`, the grace period could bound that wait.
- **Test:** None: it has not recurred.
