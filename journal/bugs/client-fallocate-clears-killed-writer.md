# An `fallocate` gave a killed writer's file its name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The half file was published with a warning and exit code 0, although no later process wrote it.
- **Cause:** `OpenFile::run_write` exempted only truncates from counting as a repair.
- **Fix:** Only a write or an append that has succeeded counts.
- **Test:** The case `allocated` in `tests/cluster/staging/test_killed_writers.py`; it fails without the fix.
- **Cost:** None.
