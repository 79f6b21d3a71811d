# Without a marker, a commit lacks a closed file that is open again

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A file was closed with data, or staged in, and no commit has it. While a live writer has unsynced writes
  without `O_APPEND`, commits lack it. A restart stages such an input in again, unless it was renamed.
- **Cause:** `Attributes::closed_size` shows closed contents only for appends and [dead
  writers](checkpoint-dead-writer-drops-extended-file.md).
- **Fix:** [The contract](../checkpoint-contract.md): each commit has every file with its current bytes, and is unclean
  if one is unclosed.
- **Test:** `OpenFileDelaysTheCommitUntilTheIntervalAfterTheChange` in `tests/unit/staging/undeclared_commit_test.cc`.
- **Cost:** A restart from such a commit needs `--allow-unclosed`.
- **Failed attempts:** `get_closed_size` reported `had_synced_data` for live writers too, and each cut had such a file
  with its current bytes. It was reverted after an independent tester (a model) found two worse faults. A file that was
  overwritten all the time and had no space for a clone prevented all commits, without a warning. And the cuts of a busy
  directory had the half-written newest generation of a program that creates its file, closes it and then fills it.
