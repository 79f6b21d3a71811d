# A command's publication made a restart restore a single result as a directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The file `/table` and the directory `/slices` shared an archive directory. After a commit, the job added `slices/b`, ran
  `mayfly stage-out /slices` and failed. The restart had a directory `/table` in 5 of 7 runs.
- **Cause:** A publication went into the journal of every stage-out to that directory, without a store path. Its line then belonged to all of
  them, and any line with another name made `find_store_directory` take the store path for a directory.
- **Fix:** A publication is recorded only for the stage-outs that would copy the file to the same path, with their store path.
  One from a third store path still belongs to all, but lines with the stage-out's own store path decide its type, and a single file ignores other names.
- **Test:** `test_publication_does_not_turn_a_single_file_into_a_directory`, `test_published_single_file_is_restored_beside_a_directory` and
  `test_publication_after_the_commit_is_not_restored_in_another_directory` in `tests/cluster/checkpoint/test_result_layouts.py`.
- **Cost:** An optional field in the publication journal.
