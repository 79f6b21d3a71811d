# Stalled writes and peers take memory outside `--memory`

State: open

- **Found by:** reading the code.
- **Symptom:** Each stalled write takes up to 1 MiB in `/tmp`. Each peer takes about 19 KiB, of which 8 are
  budgeted.
- **Cause:** Neither is charged to the budget in full.
- **Fix:** None built.
- **Test:** `FuseChannelTest.ExpectedFailureStalledWritesStayWithinTheChannelsMemory` in `tests/unit/fuse`. The peers'
  part has none.
- **Cost:** None.
