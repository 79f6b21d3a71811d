# A stage-in silently left out a file that was an ancestor's output

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In `for ...; do score=$(mayfly run --stage-in DIR ...); echo $score; done >> DIR/history.csv`, the jobs lacked `history.csv` and exited with 0.
  [An earlier fix](staging-stage-out-replaces-piped-log.md) had caused this.
- **Cause:** Every file that might be a log was excluded from every stage-in, even if no stage-out could replace it.
- **Fix:** A stage-in excludes only the command's own output and reports without a message. It excludes and names other logs only within the directory of a
  stage-out or checkpoint of the job. `mayfly stage-in` within a job excludes and names all of the job's logs.
- **Test:** `test_output_of_an_ancestor_is_input_if_no_stage_out_can_replace_it` and `test_stage_in_names_the_indirect_log_that_it_leaves_out` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** Without a stage-out, the file of a `tee` in the input directory is again an input that changes during the job.
