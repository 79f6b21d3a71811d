# Non-ASCII names failed in a full or unwritable directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `/project/müller` below another user's directory failed with `EACCES`, and a result that got such a
  name after its precopy was not published in a full archive.
- **Cause:** It came with [the probe for folded names](staging-normalization-collisions.md), which creates a scratch
  directory.
- **Fix:** If the probe fails, lookups decide: names that are listed with their exact spelling are distinct, and so is
  one missing name for each round, once no plain name is missing.
- **Test:** `test_non_ascii_directories_in_an_unwritable_parent_are_filled` in
  `tests/cluster/staging/test_archive_permissions.py`; `PrecopyTest.NonAsciiNameIsPublishedWithoutAScratchDirectory`.
- **Cost:** In that case, the names of the directory are in memory, and each new non-ASCII one takes a retry.
