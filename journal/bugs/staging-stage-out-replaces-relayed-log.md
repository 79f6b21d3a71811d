# A stage-out in place replaces a log that a driver program or another host writes

State: open

- **Found by:** a developer (a model), as the rest of [another bug](staging-stage-out-replaces-piped-log.md).
- **Symptom:** A program captures the output of `mayfly run`, and writes it to a file in a directory that the job stages in and out.
  The stage-out replaces that file with the version that was staged in.
- **Cause:** Nothing tells that file from an input that the program has written and left open. The same holds for a `tee` that opens
  its file only after the bring-up, and, as an independent tester (a model) found, for a `while read` loop that appends each line.
- **Fix:** None. Leaving out every file that some process has open for writing would silently drop inputs. Skipping every unchanged input
  would cover all cases, but the store does not remember the source of a file whose data has arrived, so a renamed directory of inputs would be skipped too.
- **Test:** `test_stage_out_in_place_keeps_a_log_that_a_driver_writes` and `test_stage_out_in_place_keeps_a_log_that_is_opened_for_each_line` in `tests/cluster/staging/test_job_logs.py`, expected to fail.
