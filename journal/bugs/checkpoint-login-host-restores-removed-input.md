# Removed input returned if the launching host lacked the input's mount

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The restart had a task that the last commit had removed.
- **Cause:** `mayfly run` listed the input itself, and took the empty mount point for no input.
- **Fix:** If it is no node and finds nothing, the nodes list the input in a dry run.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** One dry run for each enclosing stage-in. It lists no empty directory, so a restart leaves out one that the
  user has added.
