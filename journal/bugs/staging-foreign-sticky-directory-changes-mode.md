# Stage-out changes the mode of an existing sticky directory that the user cannot mark with the setuid bit

State: open

- **Found by:** a developer (a model), as the remainder of [a fix](staging-sticky-directory-changes-mode.md).
- **Symptom:** The user owns a directory of mode 3755 in the archive, and is not in its group. A stage-out of a read-only
  directory makes it 555.
- **Cause:** A `chmod` would clear the setgid bit, so the sticky bit alone marks a provisional directory there.
- **Fix:** None.
- **Test:** `test_sticky_directory_of_a_group_that_the_user_lacks_keeps_its_mode` in
  `tests/cluster/staging/test_archive_permissions.py`, expected to fail.
