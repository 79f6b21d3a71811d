# S3 reads a file of mode 000, and changes a read-only directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In the store of a user other than root, the mount refuses all three requests and the endpoint
  none.
- **Cause:** Each front end checked permissions by itself, and this one did not.
- **Fix:** The endpoint reaches the store through a view that checks the mode bits (`src/frontend/s3/permissions.cc`).
  `EACCES` becomes 403 AccessDenied.
- **Test:** `S3PermissionsTest.ModeBitsRestrictAllUsersButRoot`. It cannot be built without the fix; the
  tester's case in a guest failed before and passes after.
- **Cost:** An attribute lookup, usually cached, for each step of a request; not measured. A listing that must
  enter an unreadable directory fails.
- **Failed attempts:** None.
