# Removed input returns after a checkpoint's manifest has been deleted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** After the manual's revert to the previous commit, an enclosing `--stage-in` brings back the files that
  the job had removed.
- **Cause:** Only the manifest says which input a commit accounts for, and the revert deletes it.
- **Fix:** None has been tried. The last commit's digest is wrong for a previous commit that precedes added input,
  which would then be withheld; `previous` needs a digest of its own.
- **Test:** `tests/cluster/test_checkpoint_inputs.py::test_removed_input_stays_away_after_the_manifest_is_deleted`, an
  expected failure.
- **Cost:** None.
- **Also:** after a commit of a build without [the listing](checkpoint-changed-input-restores-removed-files.md), any
  change of the input's paths does the same. The digest alone cannot tell a removed input from an added one.
