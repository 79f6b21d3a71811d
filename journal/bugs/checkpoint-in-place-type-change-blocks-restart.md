# An in-place job that had replaced an input file by a directory could not restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Each restart exited with 122 and named the file, until the user removed it. The reverse change did the
  same.
- **Cause:** A stage-out never replaces a file by a directory, and a restart requires that all committed results are
  published. The enclosing `--stage-out` has the checkpoint's files among its results.
- **Fix:** A restart sets such a precopy aside if it lies in the checkpoint's directory, which it restores. The final
  stage-out still reports the conflict.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** A copy in `.mayfly-partial`.
