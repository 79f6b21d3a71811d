# A result that was moved away before the marker returns after a kill

State: fixed

- **Found by:** a developer (a model), from the design.
- **Symptom:** The program moves a result out of its directory and writes a marker. After a kill within a few passes of that commit,
  the restart publishes the file under its old name, and the resumed job continues it.
- **Cause:** A precopy is retired after three passes have missed it, since a listing can miss a file that is being renamed. A commit has two.
- **Fix:** After a declared cut, renames of results wait until those are saved, so its passes miss nothing. Before the commit, each node
  now records the precopies that they have not found. An independent tester (a model) showed that a dead node's precopies still
  returned, so the leader also writes a takeover record that applies from that commit on. Undeclared commits were
  [fixed later](checkpoint-removed-result-returns-after-undeclared-commit.md). What [stays](staging-recovery-restores-deleted-files.md) are the precopies of a node that fails during the commit or beside an unsaved result.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ResultThatLeftItsPathBeforeTheMarkerDoesNotReturn` and
  `RemovedResultOfADeadNodeDoesNotReturnAfterTheMarker`.
- **Cost:** One call to each node for each declared commit and stage-out.
