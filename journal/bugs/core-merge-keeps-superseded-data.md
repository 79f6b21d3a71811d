# A merge in a full store waits for space that its own later pages would free

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** While a full node is evicted, a job deletes a file and writes another. The other holder crashes. After
  the node's return the shard gives `EIO`, although its contents fit.
- **Cause:** The merge erased superseded data only page by page, in the order of the file ids.
- **Fix:** A merge that lacks space first erases all data that its remaining pages supersede. [A shard that has
  grown too much](core-merge-without-space.md) still waits.
- **Test:** `ReprotectionRuleTest.MergeUsesTheSpaceOfDataThatLaterPagesErase` in `tests/unit/replication`.
- **Cost:** Such a merge transfers its remaining pages twice.
