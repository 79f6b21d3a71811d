# A symlink into a stage-in with patterns leads to the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `raw/link -> ../detector/frames`, both trees staged in and `--exclude '*.bak'` for `detector`, the link
  misses the job's changes of `frames`, and a write through it changes the archive's input. In the last release it led to the store.
- **Cause:** `InputLayout::complete_trees` omits each stage-in that has filter rules, since a `StagedTree` does not carry them.
- **Fix:** Each tree carries its rules, up to 16 KiB for all. A link to what they include stays relative, as it does within one tree.
- **Test:** `tests/cluster/staging/test_input_symlinks.py::test_symlink_into_a_filtered_tree_leads_to_the_store`.
- **Cost:** None.
