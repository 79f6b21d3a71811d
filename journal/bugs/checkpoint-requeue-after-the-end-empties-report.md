# A job that is requeued after it has emptied its checkpoint ends with an empty report

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The requeue arrives during the final stage-out. The second attempt writes no result, and exits with 0 and
  a report without lines, which does not verify (2 of 2 runs). The complete report has the suffix `.previous`.
- **Cause:** A successful job that has removed all committed files ends the series of reports.
- **Fix:** None. `SLURM_RESTART_COUNT` does not show that the emptied commit is of this job: its first attempt may have
  ended before the restore, and the report would then get the previous job's results. No file that outlasts a
  successful job has its Slurm job id.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_requeued_job_that_has_emptied_its_checkpoint_keeps_its_report`,
  an expected failure.
- **Cost:** None.
