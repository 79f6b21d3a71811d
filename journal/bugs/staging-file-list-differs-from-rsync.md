# `--files-from` selected other paths than rsync

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A listed file below a listed directory and an excluded one was left out. `-` read a file from offset
  0, and failed on a socket (2 of 2 runs).
- **Cause:** Nested paths were dropped whatever the filter, and `-` opened `/dev/stdin` again.
- **Fix:** A nested path that the outer walk does not reach is copied by a further job. `-` reads descriptor 0.
- **Test:** `tests/cluster/staging/test_staging_options.py::test_lists_select_what_rsync_selects[7]` and
  `test_list_on_standard_input_starts_at_its_offset`; both fail without the fix.
- **Cost:** none.
