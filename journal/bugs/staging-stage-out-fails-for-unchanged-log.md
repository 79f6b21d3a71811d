# A stage-out failed for an old copy of its log

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly stage-in DIR /w; mayfly stage-out /w DIR > DIR/out.log` exited with 1 from the second run on. So did a stage-out after `cp -r` of a
  directory with the batch log. [An earlier fix](staging-command-replaces-job-log.md) had caused this.
- **Cause:** Every file with the path of a log failed, even if the job had produced none of its bytes.
- **Fix:** The stage-out skips the file if its bytes are a prefix of the log. Skipping every file with the version of a stage-in
  [dropped other files](staging-renamed-input-is-skipped-as-log.md), so the copy of a log that `>` has truncated since still fails.
- **Test:** `test_stage_out_command_skips_the_staged_in_version_of_its_log`, expected to fail, and `test_stage_out_skips_only_a_prefix_of_the_log` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** One comparison for each such file.
