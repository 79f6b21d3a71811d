# A job that is requeued after it has emptied its checkpoint ends with an empty report

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The requeue arrives during the final stage-out. The second attempt writes no result, and exits with 0 and
  a report without lines, which does not verify (2 of 2 runs). The complete report has the suffix `.previous`.
- **Cause:** A successful job that has removed all committed files ends the series of reports.
- **Fix:** The successful job renames its result list to a name with its Slurm job id and restart count. A start with
  that id and another count takes the list back, and any other removes it. The count keeps a second `mayfly run` of one
  batch script from inheriting the list.
- **Test:**
  `tests/cluster/checkpoint/test_resumed_reports.py::test_only_a_requeued_job_that_has_emptied_its_checkpoint_keeps_its_report`.
- **Cost:** One listing of the control directory at each start.
