# A result that was moved away before the marker returns after a kill

State: fixed

- **Found by:** a developer (a model), from the design.
- **Symptom:** The program moves a result out of its directory and writes a marker. After a kill within a few passes of that commit,
  the restart publishes the file under its old name, and the resumed job continues it.
- **Cause:** A precopy is retired after three passes have missed it, since a listing can miss a file that is being renamed. A commit has two.
- **Fix:** After a declared cut, renames of results wait until those are saved, so its passes miss nothing. Before the commit, each node
  now records the precopies that they have not found. Undeclared commits, and the precopies of a node that fails just then, stay
  [as they were](staging-recovery-restores-deleted-files.md).
- **Test:** `tests/unit/staging/committed_results_test.cc`, `ResultThatLeftItsPathBeforeTheMarkerDoesNotReturn`.
- **Cost:** One call to each node for each declared commit and stage-out.
