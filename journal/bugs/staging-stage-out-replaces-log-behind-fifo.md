# A stage-out in place replaced a log behind a FIFO or an inherited descriptor

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `exec 3>> DIR/log; mayfly run ... | cat >&3`, or with `tee` behind a named FIFO, the job exited with 0 and the log lacked its output.
- **Cause:** The search ignored every file that the command had inherited too, and followed only unnamed pipes.
- **Fix:** A file counts if the reader has more descriptors of it than the command. The search also follows a FIFO that is the command's own output.
  [A log that is opened later](staging-stage-out-replaces-relayed-log.md) remains.
- **Test:** The cases `descriptor` and `fifo` of `test_stage_out_in_place_keeps_an_indirect_log` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** None.
