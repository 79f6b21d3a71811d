# An earlier report in the checkpoint's `ARCHIVE_DIR` prevents restarts

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The third of a chain of jobs exits with 122, because `report.previous` has changed.
- **Cause:** That file was restored and listed in the manifest, and the next job replaced it.
- **Fix:** Restores also leave out the reports that earlier jobs and recoveries have left beside the job's own.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_earlier_reports_in_the_checkpoint_directory_are_not_restored`.
- **Cost:** None.
