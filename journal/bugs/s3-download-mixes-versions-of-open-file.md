# A GET returns two versions if the writer's node has an idle descriptor of the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An open, overwrite and close during the download gives 200 with mixed bytes, in 3 of 3 runs.
- **Cause:** The node was a registered writer already, so no count changed.
- **Fix:** A download of a file whose writers have no unclosed writes polls them again at its end, and fails
  if they have written.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_download_fails_if_a_node_with_an_idle_descriptor_writes`,
  which failed without the fix.
- **Cost:** A second poll of the writers; not measured.
- **Failed attempts:** None.
