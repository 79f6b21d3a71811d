# A stage-out in place replaced the job's own log

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run --stage-in DIR /work --stage-out /work DIR -- COMMAND > DIR/job.log` exited with 0, and the log had none of COMMAND's output.
- **Cause:** the log was staged in, and the stage-out renamed that stale copy over it. The job's standard output was then an unlinked file.
- **Fix:** `mayfly run` treats its standard output and error as it does its reports: stage-ins leave them out, and stage-outs fail a result that has their path.
- **Test:** `test_stage_out_in_place_keeps_the_output_in_the_log` and `test_result_with_the_path_of_the_log_fails_and_the_log_keeps_its_lines` in `test_slurm_jobs.py`.
  The second replaces a test that expected COMMAND's version to replace the log, which lost the job's standard output.
- **Cost:** a job that also writes the log's path in the store now exits with 123, and that file is not saved.
- **Failed attempts:** leaving the log out of the stage-in alone let COMMAND's file of that name replace its earlier lines.
  Leaving it out only if its name had the job's id brought this loss back.
