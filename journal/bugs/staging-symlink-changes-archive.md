# A write through an input symlink that leaves the staged tree changes the archive's file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The change reaches the archive at once, without a stage-out, a checksum or a line in the report. `rm -r`
  through such a link removes files there.
- **Cause:** [The link's target is the archive's path](../input-symlinks.md), so the call never reaches the store. It
  does the same on the archive itself.
- **Fix:** None was tried. The stage-in could name these links.
- **Test:** `tests/cluster/staging/test_input_symlinks.py::test_write_through_a_symlink_does_not_change_the_archive`,
  expected to fail.
