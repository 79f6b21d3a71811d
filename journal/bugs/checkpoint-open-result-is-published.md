# A restart gave a half-written, open result its name without a warning

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The report had a plain `ok` line (3 of 3 runs).
- **Cause:** The restart ignored that the precopy was of an open file.
- **Fix:** It had already been changed to set such a precopy aside.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_restart_does_not_publish_open_results`; not run without the
  fix.
- **Cost:** See [checkpoint-inherited-result-is-withheld.md](checkpoint-inherited-result-is-withheld.md).
