# A restart restores a removed generation, which can fill the archive

State: open

- **Found by:** a test of [the fix for full archives](checkpoint-retained-generation-fills-archive.md).
- **Symptom:** The program removed generation 1 after marker 2, and was restarted. It got generation 1 back, and did not
  remove it again. With space for two generations, marker 3 was not committed.
- **Cause:** The commit keeps files that [its marker may need](checkpoint-removed-part-is-committed-beside-marker.md).
  Once restored they are in every cut until the program removes them, so their space cannot be freed.
- **Fix:** None. Not restoring them would break incremental checkpoints again: up to the failure, a program that prunes
  and one that unlinks a part to rewrite it make the same calls. An exit code does not separate them, since the rewrite
  may raise an exception. The restored state is the one at the marker, and the full archive is reported.
- **Test:** `tests/cluster/staging/test_archive_faults.py::test_restart_does_not_keep_a_removed_generation`, expected to fail.
- **Cost:** None.
