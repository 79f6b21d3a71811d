# Without a marker, a commit lacks a closed file that is open again

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A file was closed with data, or staged in, and no commit has it. While a live writer has unsynced writes
  without `O_APPEND`, commits lack it. A restart stages such an input in again, unless it was renamed.
- **Cause:** `Attributes::closed_size` shows closed contents only for appends and [dead
  writers](checkpoint-dead-writer-drops-extended-file.md).
- **Fix:** None has been tried. `get_closed_size` could report `had_synced_data` for live writers too, if precopies
  ignore that value, and `select_extended_files` could then select the file.
- **Test:** `InferredCommitHasAClosedFileThatIsBeingExtended` in `tests/staging/checkpoint_order_test.cc`, expected to
  fail.
- **Cost:** None.
