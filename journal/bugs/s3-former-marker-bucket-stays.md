# An empty bucket whose directory was once a marker cannot be deleted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** DeleteBucket gives BucketNotEmpty for good.
- **Cause:** The bucket's own annotation counted as an object.
- **Fix:** Only annotations below the bucket count.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_bucket_that_was_a_marker_can_be_deleted`, which failed
  without the fix.
- **Cost:** None.
- **Failed attempts:** None.
