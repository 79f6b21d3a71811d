# A program that prunes after its marker needs archive space for three generations

State: open

- **Found by:** [a review of the changed tests](../changed-tests-seventh-review.md) (a model).
- **Symptom:** With space for 2.5 generations, the third is never committed. The job names the full archive and fails, and the
  second commit stays whole. A regression: the last release committed each generation.
  A restart also restores what the program removed after its last marker.
- **Cause:** [A commit is exactly the declared instant](../checkpoint-contract.md), which has the old and the new generation.
  Both stay until the next commit, whose files are copied before it. The manifest's `retained` entries, which
  [let the old one go first](checkpoint-retained-generation-fills-archive.md), were removed with the inference.
- **Fix:** None. Freeing a file of the last commit would make that commit no true instant. Prune before the marker, or run
  `mayfly checkpoint` after the pruning.
- **Test:** `ExpectedFailureSpaceForTwoGenerationsSufficesForPruningAfterTheMarker` and
  `SpaceForThreeGenerationsSufficesForPruningAfterTheMarker` in `tests/unit/staging/declared_marker_test.cc`.
