# After `mayfly_close`, an idle child kept the file from being staged out

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The stage-out found it open for writing.
- **Cause:** The child had inherited the descriptor, which it cannot use. It came in with [real
  descriptors](../real-descriptors.md).
- **Fix:** A fork handler closes the descriptors of all open files in the child.
- **Test:** `ChildOfForkOpensItsOwnFiles` in `tests/unit/client/c_api_main.cc`. It was not run without the fix; the
  tester's case passes now.
- **Cost:** One FLUSH for each open file in the child of a fork.
