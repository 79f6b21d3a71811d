# The closed files of an unpublished directory had `ok` lines in the report

State: fixed

- **Found by:** one run of `test_interrupted_job_loses_nothing_committed`, whose kill fell within the first pass over a new directory.
- **Symptom:** `mayfly recover` said that it had published 0 files, but its report listed them below `.mayfly-partial` without
  a warning. A resumed job carried those lines, so its report depended on leftovers that the user may delete.
- **Cause:** A directory is set aside whole, and its files then get their names there as any result does, with a line. A single
  closed file that is set aside gets none. The test was right: the manual gives a line only to a file that was open or partial.
- **Fix:** Such files get no line. The message about their directory names them.
- **Test:** `UnpublishedDirectoryHasNoReportLines` in `tests/unit/staging/committed_results_test.cc` kills at every call.
- **Cost:** None.
