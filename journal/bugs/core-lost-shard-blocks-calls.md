# Calls to a shard whose holders are both silent each wait for a whole timeout

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** With `--io-timeout 6s`, calls stayed blocked for 60 s after two silent deaths. Three lookups of one name
  take three timeouts, so 64 workers would take an hour with the default.
- **Cause:** The shard waits for a holder that may only be paused, and each call has its own deadline. The kernel sends
  the lookups of one name in turn.
- **Fix:** None was tried. Calls could fail at once when the shard has been waiting for `--io-timeout`. Slurm's removal
  of a node would prove its death.
- **Test:** `tests/cluster/faults/test_unavailable_data.py::test_lookups_of_an_unavailable_name_share_one_timeout`,
  expected to fail.
