# The stage-out of one file is restored as a directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--stage-out /volume DIR`, the resumed job finds a directory at `/volume`. `mv new volume` moves into it,
  and the archive keeps the old version, with exit code 0.
- **Cause:** The index joined the store path and the path of the report line, which is that file's name.
- **Fix:** If all lines of a stage-out have its own last name, it is one file. A directory whose only result has its name
  looks the same, so the drain notes in the control directory that it has seen one.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_stage_out_of_one_file_is_restored_as_that_file`; seen to
  fail without the fix. `test_only_result_may_have_the_name_of_its_directory` has the note.
- **Cost:** One path lookup for each pass. Such a directory of an earlier release has no note, and is restored as a file.
- **Failed attempts:** None.
