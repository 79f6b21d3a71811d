# Under `--write-behind`, contending h5py writers once found their file truncated

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** h5py reported a truncated file. No control was run without the option.
- **Cause:** Not traced. With that option another node need see a write only after a close, a sync or an unlock.
- **Fix:** None.
- **Test:** None: the case was not kept.
