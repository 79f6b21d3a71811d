# A resumed job's report can omit earlier results

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A withheld result that the user moved into place did not enter the report, and was not restored. What remains:
  the results of an attempt of release 0.1.0 are omitted if the resumed job has another `--report` path. The files are in the
  archive.
- **Cause:** A restart only noted that the withheld copy was gone. Release 0.1.0 listed its results only in its report, and
  did not record that report's path.
- **Fix:** Partial. If the result's path has the copy's size and checksum, the line moves there. No fix exists for release
  0.1.0: nothing in its checkpoint names the report, or tells whether the attempt had results.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_report_has_a_withheld_result_that_was_moved_into_place`;
  it was an expected failure. The other case needs that release.
- **Cost:** Three reads of the moved file, and one more read of the result list at each start.
- **Failed attempts:** None.
