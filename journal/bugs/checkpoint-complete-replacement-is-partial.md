# A complete replacement of an earlier result counts as partial

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exits with 123 if it builds the file with `>>` under another name and renames it, begins a new log
  after a committed removal, or runs `: > table` and appends.
- **Cause:** The rule for continuations saw only the file's first write and the archive's file at its final path.
- **Fix:** A rename onto an earlier name leaves a note, and the rule also reads the removal records, both only before it
  fails a file. An append after `O_TRUNC` no longer counts as the start of a continuation.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_appends_to_a_replacement_continue_no_result`; seen to fail
  without the fix.
- **Cost:** One note for each such rename. In the first two cases the earlier file is still kept, with a warning.
- **Failed attempts:** None.
