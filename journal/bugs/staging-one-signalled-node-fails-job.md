# A job could exit with 143 after `SIGTERM` to the supervisor of one node

State: fixed

- **Found by:** `test_job_keeps_a_node_that_is_signalled_during_the_stage_in`, once, at a load average of 96.
- **Symptom:** COMMAND succeeded, but `mayfly run` reported the job as unfinished.
- **Cause:** It asks three supervisors whether the job's steps were signalled, and used the first reply. That is usually rank 0's, but need not be.
- **Fix:** Only a count of 0 ends the query early. Otherwise the lowest rank that has replied decides.
- **Test:** `test_job_finishes_if_the_only_signalled_supervisor_replies_first` in `tests/cluster/lifecycle/test_lifecycle_launcher_loss.py`.
- **Cost:** After a signal to all nodes, the query takes its timeout of 1 s if one of the three supervisors is silent.
