# A restart publishes a rewritten index without a result whose precopy has failed

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** After the commit, the program closed a result whose precopy failed, and rewrote its index. A restart
  publishes the new index alone.
- **Cause:** In a pass with an error, `PrecopyTable::sweep_entries` unlinks outdated precopies at once, since it may
  need the space. The recovery then publishes the index's unconfirmed version.
- **Fix:** None has been tried. Unlinking only after `ENOSPC` or `EDQUOT` would leave the bug to full archives.
- **Test:** `RestartDoesNotPublishAnIndexBeforeItsFailingResult` in `tests/staging/committed_results_test.cc`, expected
  to fail.
- **Cost:** None.
