# A resumed job that rotates or edits a result gets 123 or a false warning

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mv log log.1; echo >> log` exits with 123, and `sed -i` warns that the file has only what the job appended.
- **Cause:** The stage-out took each new file that began with an append or `O_EXCL` for a continuation of the archive's file.
- **Fix:** That rule no longer applies to a path whose result has been restored: the job has had those bytes.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_rotation_and_editing_of_results_need_no_warning`.
- **Cost:** One lookup for each such file of a resumed job.
