# Stage-out changes the mode of an existing sticky directory that the user cannot mark with the setuid bit

State: fixed

- **Found by:** a developer (a model), as the remainder of [a fix](staging-sticky-directory-changes-mode.md).
- **Symptom:** The user owns a directory of mode 3755 in the archive, and is not in its group. A stage-out of a read-only
  directory makes it 555.
- **Cause:** A `chmod` would clear the setgid bit, so the sticky bit alone marks a provisional directory there.
- **Fix:** Where the setuid bit is unavailable, and only there, a provisional directory contains `.mayfly-provisional`. It is
  created with that file under a temporary name, and renamed. While the file is being removed the directory has mode 13xx, which
  a repeated attempt recognizes. The probe by `chmod` of existing directories is deleted.
- **Test:** `test_sticky_directory_of_a_group_that_the_user_lacks_keeps_its_mode` and
  `test_interrupted_directory_of_a_group_that_the_user_lacks_is_finished` in `tests/cluster/staging/test_archive_permissions.py`;
  seen to fail without the fix. An archive that refuses the setuid bit has no test.
- **Cost:** One more `stat` for a new read-only directory, and about eight calls where it needs the file. A node that dies before
  the rename leaves the temporary directory until the next attempt for that name.
- **Failed attempts:** A marker [beside the directory](staging-sticky-directory-changes-mode.md), which does not follow the rename
  of a saved directory.
