# A part that stays open after the marker can count as a log

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** It is committed without the bytes that the program still buffers: after 30 s if it is new and has no
  sibling, and otherwise once later markers have followed it. Conversely, a part without a committed version, or
  beside sibling markers, is committed with what the next generation overwrites before its close.
- **Cause:** Nothing in the store tells such a part from a log, and a log must not prevent commits. A close may
  also rewrite a header, as HDF5 does.
- **Fix:** [The contract](../checkpoint-contract.md): a file that is open at the marker makes the commit unclean, which
  stops a restart. Only `--allow-unclosed` makes it a log.
- **Test:** `IsNamedAndStopsARestartUntilTheUserDecides` and `PartThatIsClosedAfterTheMarkerDoesNotChangeItsCommit` in
  `tests/unit/staging/unclean_commit_test.cc`.
- **Cost:** Parts must be closed or synced before their marker.
