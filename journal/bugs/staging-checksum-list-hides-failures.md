# `sha256sum -c` passed after exit code 122 or 123

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND succeeded and a file failed. `mayfly verify` failed, but the checksum list passed.
- **Cause:** The list omitted all failed lines but that of an unfinished job.
- **Fix:** The first failed line of any kind makes the list name a file that does not exist.
- **Test:** `tests/cluster/staging/test_job_reports.py`, `test_checksum_list_of_a_failed_stage_*`.
- **Cost:** Checking only the copied files needs `--ignore-missing`.
