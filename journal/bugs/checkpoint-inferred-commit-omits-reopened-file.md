# Without a marker, a commit lacked a closed file that was open again

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A file was closed with data, or staged in, and no commit had it. While a live writer had unsynced writes
  without `O_APPEND`, commits lacked it. A restart staged such an input in again, unless it was renamed.
- **Cause:** `Attributes::closed_size` showed closed contents only for appends and [dead
  writers](checkpoint-dead-writer-drops-extended-file.md).
- **Fix:** It shows them for live writers too, and the cut has such a file with its current bytes. An input that is being
  overwritten under its own path is still left out, because a restart stages in a whole version of it.
- **Test:** `ClosedFileThatIsBeingWrittenIsNotLeftOut` and `CutOfABusyDirectoryHasAClosedFileThatIsBeingOverwritten` in
  `tests/staging/checkpoint_order_test.cc`;
  `tests/cluster/test_checkpoint_inputs.py::test_inferred_commit_lacks_only_the_overwritten_input_that_a_restart_gets`.
- **Cost:** Such a commit needs a cut, and can have half an overwrite, as a local disk would after a crash. After the
  leader's death that also holds for an input.
- **Failed attempts:** The first version still left an overwritten file out of the cut of a directory that never stands
  still. The cluster test showed that an ordinary program gets such a cut before its marker has been inferred.
