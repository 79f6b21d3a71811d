# A resumed job that recreates or renames a continued result loses its earlier bytes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job exits with 0, and its report verifies. After `echo row >> rows.tmp; mv rows.tmp rows.csv`, or a
  `gzip` in place of the `mv`, the new file lacks the earlier attempt's rows, which stay in `rows.tmp`. `zipfile`'s mode `a`,
  tifffile's `append=True` and `[ -f f ] || echo header > f` destroy the earlier file without a warning. SQLite and
  `dd conv=notrunc` replace it with a warning if the new file is not shorter.
- **Cause:** Results were not restored. `check_continuation` sees only a file's last path, and the flags of a program that has
  found its file missing equal those of one that replaces it.
- **Fix:** The first lookup of an earlier result's name imports it; see [the design](../restored-results.md).
  [Listings](checkpoint-listing-omits-earlier-results.md) still omit it.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py`, and `ImportTest.RestoredFileDoesNotReturnAfterItsRemoval`.
- **Cost:** A resumed job needs 8 bytes on each node for each earlier result. A restored file is staged in and out again.
