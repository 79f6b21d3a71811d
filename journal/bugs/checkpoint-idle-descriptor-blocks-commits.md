# A writable descriptor that is never written blocks all commits

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Another descriptor rewrites and closes the part before each marker. The first marker is committed with
  the second part, and no later one at all.
- **Cause:** The part counted as newly open at each marker, because it had changed. The close of the next generation
  then ended the wait.
- **Fix:** Nodes report their unwritten handles. A cut waits only for those that no earlier marker has found, and
  another handle's close does not end that wait.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `HandleThatIsNeverWrittenNeitherMixesNorBlocksGenerations`.
- **Cost:** The first marker after such an open can be skipped. A node with over 1,024 such handles gets the old rule.
