# Without `--report`, a resumed job's checksum list had only its last attempt

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `sha256sum -c` passed although an earlier attempt's result was corrupt (3 of 3 runs).
- **Cause:** The carried lines lie beside the report, so there were none without a report or with a stream.
- **Fix:** In those cases the lines come from the checkpoint's result list.
- **Test:** `test_checksum_list_without_a_report_has_all_attempts` in `tests/cluster/checkpoint/test_resumed_results.py`; seen to
  fail without the fix.
- **Cost:** One more reading of that list.
