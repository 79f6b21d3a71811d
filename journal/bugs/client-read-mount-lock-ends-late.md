# A lock that bypasses the library outlasts the close of a descriptor of the read mount

State: open

- **Found by:** the design of [the opens on the read mount](../read-mount-opens.md#locks).
- **Symptom:** A preloaded process opens a non-empty file with `O_RDONLY`, and locks it with an inline system call. Without an unlock, the lock lasts until
  the node has closed every descriptor of the read mount that it had of that file. A waiter that has one and also bypasses the library waits for ever.
  At first, every lock of a descriptor that had been duplicated or inherited did so.
- **Cause:** The read mount gets neither FLUSH nor RELEASE, only the FORGET after the inode's last use.
- **Fix:** The library [moves](../read-mount-opens.md#moves) a descriptor with all its duplicates before a lock call or an inheritance. None for direct calls:
  `ENOLCK` would fail programs that lock through `rustix`, which work today unless they leave the unlock to `close` beside another reader.
- **Test:** `test_lock_of_an_inheritor_ends_with_the_last_close` in `tests/cluster/preload/test_descriptor_moves.py`, and for the rest
  `test_lock_of_a_direct_call_ends_beside_another_reader`, which is expected to fail.
- **Cost:** An open on the main mount.
