# A commit has a removed file beside later appends

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The program wrote `model2`, rewrote its marker, removed `model1` and appended to a log. Until the next
  marker the commit has both `model1` and the append, a state that never existed.
- **Cause:** Since [the fix for incremental checkpoints](checkpoint-removed-part-is-committed-beside-marker.md),
  `MarkerPolicy::amend_cut` keeps a removed file that the marker may need, but still commits appends.
- **Fix:** [The contract](../checkpoint-contract.md): nothing is added to a cut or removed from it. Later appends are
  saved as partial, and keep COMMAND's exit code.
- **Test:** `NeitherARemovalNorAnAppendAfterTheMarkerIsCommitted` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** A restored log ends at the marker.
- **Failed attempts:** Holding back all appends while a removed file stays was built and undone, because it
  [ended chains of jobs](checkpoint-rotation-replaces-exit-code.md). Committing the removal once an append has followed
  it was rejected without a trial: a program that logs while it rewrites a part would lose that part.
