# A preloaded unlink in an unreachable directory gave `EIO` only after two timeouts

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With two of three daemons paused, `unlink` failed after twice `--io-timeout`.
- **Cause:** The library discarded the `EIO` of its own walk to the directory, and the plain call waited again.
- **Fix:** That `EIO` is the call's result, for creates too. The open of the descriptor for announcements needs no other node.
- **Test:** `test_unreachable_directory_costs_one_timeout` in `tests/cluster/preload/test_announced_calls.py`.
- **Cost:** None.
