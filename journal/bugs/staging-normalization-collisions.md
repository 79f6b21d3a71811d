# An archive that normalizes Unicode merges files

State: open

- **Found by:** reading the source (a model).
- **Symptom:** Of two files whose names differ only in their normalization form, one replaces the other with exit
  code 0. So do files of two recovered stage-outs, or a result and a checkpoint file, whose paths differ only in
  case.
- **Cause:** Names are compared only by case, and by a recovery or a checkpoint only among its own files.
- **Fix:** None yet: the daemon has no normalization tables.
- **Test:** `tests/cluster/test_archive_case.py::test_names_with_one_normal_form_fail_the_job`, an expected failure.
- **Cost:** None.
