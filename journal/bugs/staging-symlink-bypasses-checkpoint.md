# On a first start, an input symlink to the checkpoint leads to the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `raw/state -> ../state`, the first attempt wrote its checkpoint files directly into `ARCHIVE_DIR`, without a
  commit. In later attempts, and in the last release, the link led to the store.
- **Cause:** Only a restore without patterns counted as a staged tree, and a first start has no restore.
- **Fix:** `assign_job_input_layouts` adds every checkpoint of the job to those trees.
- **Test:** `tests/cluster/staging/test_input_symlinks.py::test_symlink_to_a_checkpoint_leads_to_the_store`.
- **Cost:** A link to a file in the checkpoint's `ARCHIVE_DIR` that its patterns exclude dangles, as in the last release.
