# An earlier release's only result with the name of its directory is restored in its place

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** An earlier release runs `--stage-out /volume`, whose only result is `volume/volume`. This release
  resumes, and restores `/volume` as a regular file. The earlier release restored the directory.
- **Cause:** `find_store_directory` takes a missing `directory-HASH` note for the stage-out of one file. Earlier
  releases wrote no note, and their lines are the same in both cases.
- **Fix:** None. Taking lines without `store` for those of a directory was rejected: it would restore each single-file
  stage-out of an earlier release as a directory again, which is the more common layout.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_earlier_release_result_with_the_name_of_its_directory`,
  expected to fail.
