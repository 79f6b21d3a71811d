# A job's checksum list lacked what COMMAND had staged out and removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `sha256sum -c` succeeded without the file.
- **Cause:** The command computed no digest unless it had `--checksum` itself.
- **Fix:** It inherits that option from the job's stage-out to the same directory.
- **Test:** `tests/cluster/checkpoint/test_resumed_results.py::test_checksum_list_has_the_files_of_a_stage_out_command`; seen to
  fail without the fix.
- **Cost:** Such a command computes the digests.
