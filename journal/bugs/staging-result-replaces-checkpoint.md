# The final stage-out replaced the checkpoint of its own job

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A project directory was staged in and out, and held the checkpoint's `ARCHIVE_DIR`. The job reverted
  its last commit with exit code 0, and the next restart exited with 122.
- **Cause:** Conflicts were searched only among the files of stage-outs.
- **Fix:** A stage-out or recovery that meets a checkpoint of its job fails each result that has the name of a
  committed entry, in any spelling. A stage-in leaves the checkpoint out if a stage-out would copy it back.
- **Test:** `test_result_does_not_replace_a_checkpoint_file` in `tests/cluster/staging/test_archive_case.py`;
  `test_directory_that_is_staged_in_and_out_keeps_its_checkpoint` in `tests/cluster/checkpoint/test_checkpoint_restarts.py`.
- **Cost:** Results cannot share a subdirectory of the checkpoint's `ARCHIVE_DIR` with it.
