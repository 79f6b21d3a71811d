# A completion gets 200 for parts that are not in the object

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An upload is completed with part 1, and then with parts 1 and 2. Both get 200, in every run.
- **Cause:** A repetition was recognized by the upload's id alone.
- **Fix:** The ETag that the request's part list yields must be the object's. Otherwise the reply is
  NoSuchUpload.
- **Test:** `tests/cluster/s3/test_s3_multipart.py::test_repeated_completion_must_name_the_same_parts`, which
  failed without the fix.
- **Cost:** None.
- **Failed attempts:** None.
