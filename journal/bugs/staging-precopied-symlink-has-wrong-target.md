# A precopied symlink gets a wrong target when its directory is renamed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A link to `$MAYFLY_ROOT/out/current/volume` in `current` is staged out with the target `volume` after `mv
  current old`.
- **Cause:** An absolute target becomes relative to the link's directory, and the precopy was reused under the
  directory's new name.
- **Fix:** The precopy of a symlink is current only in the directory path that it was made for.
- **Test:** `tests/cluster/checkpoint/test_recover.py::test_precopied_symlink_keeps_its_target_when_its_directory_is_renamed`.
- **Cost:** 8 bytes for each precopy. A kill within the pass that finds the rename can still leave the old target.
