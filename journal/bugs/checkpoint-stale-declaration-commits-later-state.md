# A paused daemon commits half a generation as declared

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The daemon that served `mayfly checkpoint` was paused during the call. The command succeeded at the next daemon,
  and the program began its next generation. When the daemon resumed, half of that generation was committed as clean and
  declared, and the restart read it with exit code 0.
- **Cause:** The request outlived its caller. The command gave up on a daemon after 2 s, and the daemon kept the trigger for
  `--io-timeout`, also across its eviction. Killing the command had the same effect.
- **Fix:** The command polls, and a round counts a declaration only if its caller [has polled after the
  scan](../declaration-lifetime.md).
- **Test:** `RequestAtAPausedDaemonCommitsNoLaterState`, with the planted bug `declaration_outlives_caller`, and
  `PollThatWasSentBeforeTheScanConfirmsNothing` in `tests/unit/staging/declaration_client_test.cc`.
- **Cost:** One round trip to the command in each round. A command that vanishes without closing its connection delays one
  round by 2 s, and makes it repeat. The session's reply has changed.
- **Failed attempts:** The first test passed with the planted bug too: its request arrived at a daemon without a lease, which
  another rule refuses.
