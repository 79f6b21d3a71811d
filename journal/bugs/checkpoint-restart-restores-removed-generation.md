# A restart restores a removed generation, which can fill the archive

State: open

- **Found by:** a test of [the fix for full archives](checkpoint-retained-generation-fills-archive.md).
- **Symptom:** The program removed generation 1 after marker 2, and was restarted. It got generation 1 back, and did not
  remove it again. With space for two generations, marker 3 was not committed.
- **Cause:** The commit keeps files that [its marker may need](checkpoint-removed-part-is-committed-beside-marker.md).
  Once restored they are in every cut until the program removes them, so their space cannot be freed.
- **Fix:** None has been tried. Not restoring them would break incremental checkpoints again.
- **Test:** `tests/cluster/test_archive_faults.py::test_restart_does_not_keep_a_removed_generation`, expected to fail.
- **Cost:** None.
