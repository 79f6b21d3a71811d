# A read from a shared descriptor of the read mount into a mapping was dropped

State: fixed

- **Found by:** reasoning about [the opens on the read mount](../read-mount-opens.md#the-differences).
- **Symptom:** A `read` into a writable shared mapping left the mapped file unchanged where the bytes equalled an outdated page.
- **Cause:** The kernel's read on the read mount copies into the mapping like a store, and only differences are written back. The library used a temporary
  descriptor of the main mount, but not for a shared offset, nor if its close could release a record lock.
- **Fix:** The library [moves the descriptor](../read-mount-opens.md#moves) before every read that it leaves to the kernel. The temporary descriptor is gone.
- **Test:** `tests/cluster/preload/test_descriptor_moves.py::test_read_of_a_duplicate_into_a_mapping_is_stored`.
- **Cost:** One open, instead of one for each such read.
