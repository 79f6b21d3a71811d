# A second job was not refused while the first restored the checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Both jobs ran COMMAND, and the first never committed again (3 of 3 runs).
- **Cause:** The restart removed the lock file, and the daemons created it only after the stage-in.
- **Fix:** `mayfly run` claims the lock file before its recovery changes anything, and keeps the lock and the
  heartbeat until the drain has started.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_second_job_is_refused_while_the_first_restores`; seen
  to fail without the fix.
- **Cost:** One thread during the restore.
