# An in-place job without initial files in its checkpoint resumed with uncommitted ones

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The second attempt had half of the next generation beside the committed marker.
- **Cause:** An input without entries had the digest 0, which stands for unknown, so [the result
  list](checkpoint-changed-input-restores-removed-files.md) was not used.
- **Fix:** If a stage-out writes into that directory, the empty input has a digest of its rules.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** None.
