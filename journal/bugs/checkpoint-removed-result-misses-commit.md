# A result that is removed after the marker can still miss its commit

State: fixed

- **Found by:** an independent tester (a model); the four cases come from a review of the code.
- **Symptom:** The restart lacks it if it was rewritten before its removal, if it was closed while the marker was open,
  if another node had moved its directory into the results, or if the leader died before the commit.
- **Cause:** The first two counted as new files. In the third, the node trusted an outdated path. In the fourth, the
  successor's commit named only its own passes.
- **Fix:** A name is new only if it was free after the markers of a round were complete. Recorded ancestors are looked
  up again. An adopted cut keeps all precopies since the last commit.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `CommitHasAResultThatIsRewrittenAndThenRemoved`,
  `CommitHasAResultThatIsClosedWhileTheMarkerIsOpen`, `CommitHasARemovedResultWhoseDirectoryAnotherNodeHasMovedIn` and
  `SuccessorCommitsTheRemovedResultsOfAnAdoptedCut`.
- **Cost:** After a leader's death, a restart can also publish results that were deleted between the last two commits.
