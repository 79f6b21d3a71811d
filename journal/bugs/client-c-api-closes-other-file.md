# `mayfly_close` in a child closed an unrelated descriptor

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** If the child had closed all descriptors and reused the number.
- **Cause:** The inherited object still had its number. It came in with [real descriptors](../real-descriptors.md).
- **Fix:** [The same fork handler](client-c-api-file-open-in-child.md) clears it.
- **Test:** `ChildOfForkOpensItsOwnFiles` in `tests/unit/client/c_api_main.cc`. It was not run without the fix; the
  tester's case passes now.
- **Cost:** None.
