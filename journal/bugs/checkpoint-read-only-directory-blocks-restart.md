# A read-only result directory made every restart and recovery fail

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** For an ordinary user, each restart exited with 122 and `Permission denied` (5 of 5 runs).
- **Cause:** A failed job's final stage-out gave the directory its mode while it had precopies for the restart. A
  recovery made a directory writable only to merge a hidden one into it.
- **Fix:** It does so for each published directory, and restores the modes after it has removed the hidden files.
- **Test:** `tests/cluster/staging/test_archive_permissions.py::test_restart_publishes_in_a_read_only_directory_of_a_failed_job`;
  seen to fail without the fix. `RestartPublishesInAReadOnlyDirectoryOfAFinalStageOut` in
  `tests/unit/staging/committed_results_test.cc` only checks the mode after a kill at each call.
- **Cost:** One journal file for each such directory.
