# Stage-in stored zeros where `SEEK_DATA` was wrong

State: fixed

- **Found by:** a reviewer (a model), from the bug reports of GPFS and OpenZFS. Neither was run.
- **Symptom:** With an archive that answers `ENXIO` for a range with data, the input had zeros there, without an error.
- **Cause:** Stage-in skipped every reported hole, and has no checksum to compare with.
- **Fix:** It trusts holes on ext4, XFS, Btrfs and tmpfs. Elsewhere it reads a file with fewer blocks than bytes in full, and
  skips blocks of 64 KiB that are zero. NFS and overlayfs are not listed: they pass on the answer of an unknown file system.
  The read-back, `verify` and recovery still use `SEEK_DATA`, because a false hole fails their comparison.
- **Test:** `tests/cluster/staging/test_emulated_archives.py::test_false_holes_are_read`.
- **Cost:** None for a dense file. On other file systems, a sparse file's stage-in follows its size.
- **Failed attempts:** Reasoned and rejected. A search for data that reads would fetch each byte twice. Trimming only the ends of
  each piece would store up to 1 MiB for each isolated block.
