# A PUT gets 500 while its parent's marker is deleted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 131 of 500 rounds.
- **Cause:** The `ENOENT` or `ESTALE` of the removed directory reached the client as InternalError.
- **Fix:** Both give the 503 of a directory that is removed during an upload.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_put_beside_deletion_of_its_parent_is_no_internal_error`,
  which failed without the fix.
- **Cost:** None.
- **Failed attempts:** None.
