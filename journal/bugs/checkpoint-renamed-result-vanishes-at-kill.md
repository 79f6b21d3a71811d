# A result that a resumed job has renamed is under neither name after a kill

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job runs `mv volumes done`, and is killed before the new names are saved. The next attempt finds neither, and exits with 0.
- **Cause:** The removal record took effect at once, although the last commit still had the old name.
- **Fix:** A record is pending, with the number of the latest round, until a later clean commit or COMMAND's success. Both follow the
  precopy of the new name. The next attempt discards the other pending records.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_removal_and_rename_count_from_the_next_commit`.
- **Cost:** In a resumed job, one `stat` for each commit, and one small file for it after a removal.
