# Renames to longer names took a daemon beyond `--memory`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Each file of a store full of empty files got 240 more bytes of name: 82 MiB resident, of 64.
- **Cause:** A rename reserved no space.
- **Fix:** The target's shard reserves space for a new entry whose name is longer than the old one. Other
  renames still work in a full store.
- **Test:** `FullStoreTest.RefusesOnlyARenameThatAddsALongerName` in `tests/unit/fs`. It failed without the fix.
- **Cost:** Such a rename gives `ENOSPC` in a full store. `LinkEntry` has a new field.
