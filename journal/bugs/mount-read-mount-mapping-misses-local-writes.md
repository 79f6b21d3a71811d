# A mapping of the read mount misses its own node's unsynced writes

State: open

- **Found by:** reasoning about [the design](../read-mount.md#mappings-use-the-main-mount).
- **Symptom:** old bytes until the writer syncs or closes. The preload library maps the main mount instead, so it needs a descriptor that the library has
  opened and a `mmap` that passes it: an inline system call. At first a program without the library that had inherited the descriptor was affected too.
- **Cause:** the two mounts have separate inodes and pages.
- **Fix:** for the library's `mmap`, and by [a move](../read-mount-opens.md#moves) before an inheritance. For other mappings, a sync, truncate or close on any node drops the pages.
- **Test:** `test_mapping_shows_the_stores_of_a_local_mapping` in `tests/cluster/page_cache/test_read_mount.py`, an expected failure.
  `test_program_without_the_library_inherits_the_main_mount` in `tests/cluster/preload/test_descriptor_moves.py` passes.
- **Cost:** an OPEN and a RELEASE for each mapping.
- **Evidence:** Linux 6.1: without OPEN, `fuse_file_open` never sets `FOPEN_DIRECT_IO`, so `fuse_file_mmap` succeeds without a request. `fuse_page_mkwrite` sends none for a store.
