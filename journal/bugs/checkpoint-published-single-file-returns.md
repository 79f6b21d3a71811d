# A published and removed single-file stage-out was restored

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job publishes its one file with `mayfly stage-out`, removes it and commits. The resumed job continues
  the removed file.
- **Cause:** The removal record had the path `/FILE/FILE`, and the index looks for `/FILE`.
- **Fix:** A publication with the name of the stage-out's store path is also looked up, and recorded, at that path.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_published_and_removed_single_file_does_not_return`.
