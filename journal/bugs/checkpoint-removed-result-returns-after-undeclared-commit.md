# A result that was removed or moved before an undeclared commit returns after a kill

State: fixed

- **Found by:** a developer (a model).
- **Symptom:** After a kill within a few passes of the commit, the restart publishes and restores the old name. The resumed
  job's `>>` repeats its rows, with exit code 0.
- **Cause:** Only [a declared commit](checkpoint-moved-result-returns-after-commit.md) retired the precopies that its passes had
  not found, because only there can no rename hide a file from them.
- **Fix:** After its second pass, an undeclared commit retires the precopies of deleted files. If a node has a missing precopy whose file
  still exists, or a node was evicted, it runs a third pass and retires the rest. That is the count after which any sweep does so.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ResultThatLeftItsPathBeforeTheMarkerDoesNotReturn`, now also without a
  marker; seen to fail without the fix.
- **Cost:** One call to each node for each undeclared commit and stage-out, and a third pass in those cases.
- **Failed attempts:** None.
