# A result that is open at a second commit is restored in an older version

State: fixed

- **Found by:** a developer (a model), from the code.
- **Symptom:** A result is open at one commit, closed at the next, and has unsynced writes at a third. After a kill, the resumed
  job gets the closed version, which lacks those writes, and exits with 0.
- **Cause:** Unsynced contents were copied once for each file, and the later closed version superseded that copy.
- **Fix:** They are copied once after each closed version.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_result_that_is_open_again_at_a_later_commit_is_withheld`; seen to fail without the fix.
- **Cost:** That copy.
- **Failed attempts:** None.
