# No restart was possible if the commit had a file where the input had a directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv current step0; ln -s step1 current`, each restart exited with 122 if the checkpoint had a
  rule, the commit an omitted path, or the input a new one.
- **Cause:** The enclosing stage-in then created all directories, and the restore cannot replace one.
- **Fix:** It leaves out each entry whose path the checkpoint has with the other type. It also creates removed
  directories only if the input has an entry that the checkpoint's rules exclude.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** Input below such a directory is left out even if it is new.
