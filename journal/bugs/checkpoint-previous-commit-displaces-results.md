# The previous commit takes the space that results need

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In a nearly full archive, a failed job gives up results that would fit, and exits with 123.
- **Cause:** Only a commit that found the archive full removed `.mayfly-checkpoint/previous`.
- **Fix:** A pass over the results that finds it full does so too, also the last one.
- **Test:** `tests/unit/staging/checkpoint_test.cc`, `PreviousCommitLeavesItsSpaceToAResult`.
- **Cost:** None.
