# Removed input returned after a checkpoint's manifest had been deleted

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After the manual's revert to the previous commit, an enclosing `--stage-in` brought back the files that
  the job had removed.
- **Cause:** Only the manifest says which input a commit accounts for, and the revert deletes it.
- **Fix:** Without a manifest, a restart fails if the checkpoint lacks an input that a listing has, or any input of an
  in-place job. The user removes those files from the input, or deletes the listings to get them.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** That manual step.
- **Failed attempts:** Leaving out all listed paths was rejected without a trial: it withholds input that was added after
  the previous commit, or that was open at it.
