# A second mapping of a killed process hid the stores of its first

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A preloaded process opened, mapped and closed a file, stored half of it, did the first three steps again and got `SIGKILL`.
  The file was published, with exit code 0.
- **Cause:** Each handle recorded whether its opener had stored. The release of the first handle left the verdict to the second, which had no such record.
- **Fix:** The record belongs to the pair of file and process. It ends with a sync, or at a release that finds no mapping of that process.
- **Test:** The cases `second_mapping` and `next_window` in `tests/cluster/staging/test_killed_mappers.py`, in both cache modes.
- **Cost:** None.
