# Synced appends to a closed result are dropped if another write follows

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job reopens a result, appends, syncs, declares a checkpoint and appends again. After a kill, the resumed job
  gets the closed version, continues at its offset, and exits with 0. The synced bytes are zeros.
- **Cause:** With unsynced writes, a commit saved only the closed prefix. It could not tell that an `fsync` lay beyond that.
- **Fix:** While unsynced writes follow a synced append, the writer's node reports no closed prefix. The commit then copies
  all contents, and the result is withheld.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_synced_appends_that_another_follows_are_withheld`. The
  tester's case failed without the fix.
- **Cost:** In that state the closed version is saved only if an earlier pass has copied it.
- **Failed attempts:** Reasoned and rejected: copying every file with unsynced appends. A log that is closed at each
  declaration and reopened at once would fail the resumed job.
