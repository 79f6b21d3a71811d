# A PUT or DELETE of another hard link breaks a download

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The download's connection closes early, in 4 of 4 cases.
- **Cause:** Dropping a link advances the ctime, which the download took for new contents.
- **Fix:** Downloads compare counters of writers and truncates ([the same
  change](s3-download-after-close-mixes-versions.md)).
- **Test:** `tests/cluster/s3/test_s3_files.py::test_download_survives_deletion_of_another_hard_link`, which
  failed without the fix.
- **Cost:** None.
- **Failed attempts:** None.
