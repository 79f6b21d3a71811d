# A parent's earlier mappings of other files hid a killed mapper

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A parent had once forked with two mapped files. Its worker later stored half of a third file and was terminated, and that file counted as complete.
  [An earlier fix](client-reader-is-blamed-for-inherited-mapping.md) had caused this.
- **Cause:** With several files at a `fork`, every file counted as inherited for the rest of the session.
- **Fix:** The table names only the last such file.
- **Test:** The case `child_after_other_mappings` in `tests/cluster/staging/test_killed_mappers.py`.
- **Cost:** A terminated reader with a writable mapping of one of the other inherited files can make that file partial. That is an error, not a silent half file.
