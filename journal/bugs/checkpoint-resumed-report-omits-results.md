# A resumed job's report can omit earlier results

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A withheld result that the user moves into place does not enter the report. Neither do the results of an
  attempt of release 0.1.0, if the resumed job has another `--report` path. The files are in the archive.
- **Cause:** By reading: a restart only notes that the withheld copy is gone. Release 0.1.0 listed its results only in
  its report.
- **Fix:** None was tried. The report could name the omission.
- **Test:**
  `tests/cluster/checkpoint/test_unclosed_results.py::test_report_has_a_withheld_result_that_was_moved_into_place`,
  expected to fail. The other case needs that release.
