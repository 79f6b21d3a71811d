# A replaced daemon that returns gets its successor evicted again and again

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A rank was cut off and restarted on a spare host. After the partition had healed, the healthy successor
  was evicted about every 10 s (6 of 6 runs).
- **Cause:** Peers know a connection only by its rank. The old daemon's connections closed its successor's, and its
  renewals replaced the successor's in the leader's batch.
- **Fix:** A voter answers the renewal of a replaced daemon only with its epoch. A daemon that finds its successor in
  the views logs an error, and sends nothing more. The tester's case then had no further eviction (one run).
- **Test:** `ReplacedDaemonTest.RenewalsDoNotDisplaceThoseOfTheSuccessor` and
  `ViewLogTest.DaemonSendsNothingOnceItKnowsOfItsSuccessor` in `tests/unit/membership`.
- **Cost:** Every call on the old daemon's mount gives `EIO` after `--io-timeout`. The daemon exits only
  [with the store](operation-replaced-daemon-outlives-store.md).
