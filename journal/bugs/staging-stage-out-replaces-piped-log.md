# A stage-out in place replaced a log that `tee` or the batch script wrote

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run --stage-in DIR /w --stage-out /w DIR ... | tee DIR/job.log` exited with 0, and the log lacked the job's output.
  So did a batch script's log if the script redirected the output of `mayfly run`.
- **Cause:** Only regular files on the command's own descriptors 1 and 2 counted as logs.
- **Fix:** `list_log_files` also takes those descriptors of all ancestors. It follows each pipe to the processes that have it as their standard
  input, and takes their write-only descriptors, except those that the shell has passed to the whole pipeline.
- **Test:** `test_stage_out_in_place_keeps_an_indirect_log` and `test_input_that_the_shell_has_open_is_no_log` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** One `getsid` for each process of the host, and two reads of /proc for each in an ancestor's session, if the output is a pipe. [Other relays](staging-stage-out-replaces-relayed-log.md) remain.
