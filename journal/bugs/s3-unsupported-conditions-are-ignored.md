# A PUT or DELETE with an unsupported condition or a Content-Range destroys the object

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Every run.
- **Cause:** Only `x-amz-` headers were checked for support.
- **Fix:** A request that changes anything gets NotImplemented for `Content-Range`, `If-Unmodified-Since`, and
  a condition that its operation does not evaluate.
- **Test:** `tests/cluster/s3/test_s3_objects.py::test_unsupported_restriction_keeps_the_object`, which failed
  without the fix.
- **Cost:** None.
- **Failed attempts:** None.
