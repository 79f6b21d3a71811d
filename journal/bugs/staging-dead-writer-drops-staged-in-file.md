# A restart left out an input whose writer had died

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A worker died while it extended a staged-in file in the checkpoint's directory, before the first
  commit. Every later attempt silently lacked the file.
- **Cause:** The commit omitted it as a dead writer's new file, and
  [the restart](staging-stage-in-restores-deleted-checkpoint-file.md) took its absence for a removal.
- **Fix:** The manifest names the omitted files, and a restart stages in the input with those paths.
- **Test:** `test_stage_in_has_the_files_that_a_commit_omits_for_their_dead_writer` in
  `tests/cluster/checkpoint/test_checkpoint_restarts.py`.
- **Cost:** The manifest has the new record `omitted`. Beside such an input, removed directories return empty.
