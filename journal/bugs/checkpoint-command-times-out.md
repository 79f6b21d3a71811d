# `mayfly checkpoint` fails if a cut takes over 2 s

State: fixed

- **Found by:** an independent tester (a model); a design review (a model) read the second cause.
- **Symptom:** With two directories for each of 16,384 ranks and no fault, the command failed after 30 s with "Connection timed
  out". Its last request then committed what the program wrote next.
- **Cause:** Two fixed timeouts surrounded work that grows. The command's 2 s for connecting also limited the reply, and each
  repetition needed a new round. A node's lock expired `--io-timeout` after the round's start, so a longer round was repeated forever.
- **Fix:** The command polls, and only failed polls count towards its 30 s. The leader [renews the lock](../declaration-lifetime.md)
  while the round makes progress, which also restarts the timeouts of declarations and markers.
- **Test:** `CutThatMakesProgressMayExceedTheIoTimeout`, with the planted bug `lock_ignores_progress`, `DaemonWithoutALeaseIsSkipped`
  and `FailsIfNoRoundSucceeds` in `tests/unit/staging/declaration_client_test.cc`.
- **Cost:** A new message, `RenewLock`, which only rounds of over an eighth of `--io-timeout` send. Writers of the directory wait
  for the whole round, also beyond `--io-timeout`.
- **Failed attempts:** None.
