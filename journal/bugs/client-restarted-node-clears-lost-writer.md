# A restarted node's next writer silently cleared the mark of its crashed predecessor

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A half slab of a shared file was staged out as `ok`, without a warning.
- **Cause:** The mark names only the node, so the primary took the new daemon for a paused one that had returned.
- **Fix:** A node that registers without a record of earlier modifications loses the right to clear its marks. Its
  writers then count as any other node's.
- **Test:** `LostWriterTest.RestartedNodeLeavesAWarning` in `tests/unit/metadata/sync_rules_test.cc`. The tester's case
  failed without the fix.
- **Cost:** None.
