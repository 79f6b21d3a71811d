# A restart publishes a rewritten index without a result whose precopy has failed

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** After the commit, the program closed a result whose precopy failed, and rewrote its index. A restart
  publishes the new index alone.
- **Cause:** In a pass with an error, `PrecopyTable::sweep_entries` unlinked outdated precopies at once, since it might
  need the space. So did every pass after COMMAND. The recovery then published the index's unconfirmed version.
- **Fix:** A precopy stays for as long as the last confirmed pass, or one that may still be confirmed, needs it, also
  after an error and after COMMAND's end. A pass that follows COMMAND is confirmed before its sweep. Versions that only
  failing passes have saved go at once, so a lasting failure does not accumulate them.
- **Test:** `RestartDoesNotPublishAnIndexBeforeIt` and `KillDuringTheLastPassDoesNotPublishAnIndexBeforeItsResult` in
  `tests/unit/staging/committed_results_test.cc`; they fail without the fix.
- **Cost:** The archive needs room for two versions of the results that are rewritten between two passes. Without it,
  there is no commit until COMMAND ends, and the job says so. A full archive frees only deleted files that no commit
  needs and whose names are unused. After COMMAND it frees all that no commit has under another inode, because the
  final stage-out needs the space and publishes in any order.
