# The first user's `.mayfly-partial` kept other users from saving partial files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In a shared `ARCHIVE_DIR`, the bytes of the second user were given up (2 of 2 runs).
- **Cause:** The directory was created with the first user's umask.
- **Fix:** It gets the permissions of `ARCHIVE_DIR`. Each job's subdirectory stays private. An existing one needs a
  `chmod`.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_partial_directory_is_as_accessible_as_its_parent`; it fails
  without the fix.
- **Cost:** none.
