# A growing log of `tee` in an input directory fails the stage-in

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run --stage-in DIR /in ... | tee -a DIR/job.log` exits with 122 if the log has some MB and grows during its import.
- **Cause:** An indirect log is left out only within the directory of a stage-out. Elsewhere it is an input that has changed.
- **Fix:** None. Leaving out all indirect logs [dropped real inputs](staging-stage-in-drops-ancestor-output.md). To try: leave a known log out once it has changed during its import.
- **Test:** `test_growing_log_of_tee_does_not_fail_the_stage_in` in `tests/cluster/staging/test_job_logs.py`, expected to fail.
