# A file that its owner cannot read blocked every restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without root, a checkpoint file of mode 0200 or 0 was committed, and each restart exited with 122. So it
  did if a precopy had the size of an unreadable earlier result.
- **Cause:** The restart reads those files in the archive.
- **Fix:** A commit gives each file its owner's read permission. A recovery takes an unreadable file for a different
  one.
- **Test:** `tests/cluster/staging/test_archive_permissions.py`, `test_unreadable_checkpoint_files_are_restored` and
  `test_restart_replaces_an_unreadable_result`.
- **Cost:** The restored file has that permission too.
