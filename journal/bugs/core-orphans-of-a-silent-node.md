# Unlinked files of a silently dead node keep their space

State: open

- **Found by:** the simulator.
- **Symptom:** 3 of 400 seeds. The space returns only when it is short, or at the restart of that node.
- **Cause:** The node may only be paused, and would then lose its open files.
- **Fix:** None built: freeing them earlier would lose data after a pause.
- **Test:** `ExpectedFailureTest.UnlinkedFileOfASilentlyDeadNodeReturnsItsSpace` in `tests/fs`.
- **Cost:** None.
