# Under the preload library, a lock or `mmap` fails without a free descriptor number

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** The lock gives `ENOLCK`, and `mmap` gives `ENFILE`. Both work without the library.
- **Cause:** The library has to open the file again, to [move it off the read mount](../read-mount-opens.md#moves) or to
  map it.
- **Fix:** None was tried.
- **Test:** `tests/cluster/preload/test_library_limits.py::test_lock_succeeds_without_a_free_descriptor`, expected to
  fail.
