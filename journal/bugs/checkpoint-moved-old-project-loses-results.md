# A project that moves after an earlier release's attempt resumes without its results

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job lacks its earlier results, and exits with 0. They stay in the archive.
- **Cause:** `find_moved_results` needs `outputs.jsonl`, which earlier releases did not write, and `is_own_line` skips
  the lines that match no stage-out.
- **Fix:** None was tried.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_earlier_release_results_move_with_their_checkpoint`,
  expected to fail.
