# A terminated reader was blamed for the stores of its earlier, unmapped mapping

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A pool worker mapped an inherited descriptor, stored and unmapped. Later it mapped the file again, only read, and was terminated.
  The complete file was partial. [An earlier fix](client-killed-child-with-own-mapping-is-missed.md) had caused this.
- **Cause:** `munmap` sends no request, and no release followed while the parent had the file open. So the daemon's record of the stores outlived the mapping.
- **Fix:** The daemon also marks the file's entries in the client's `MappedFileTable`. A new entry is marked only if another one of its file is, and the record
  counts only while a marked entry exists.
- **Test:** The case `reader_after_unmapping` in `tests/cluster/staging/test_killed_mappers.py`.
- **Cost:** 8 bytes of the session header's padding.
- **Failed attempts:** A generation number for each entry needs no write by the daemon, but does not fit into the 4 KiB header.
