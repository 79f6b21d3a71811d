# A job whose committed files had been deleted got none of its input there

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The user deleted all files of the checkpoint, but not a subdirectory. The next job lacked what an
  enclosing `--stage-in` had there.
- **Cause:** The restart compared only the digest of the manifest.
- **Fix:** It leaves input out only if the commit's files exist.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** One `stat`.
