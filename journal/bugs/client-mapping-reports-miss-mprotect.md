# `mprotect`, or `munmap` of one page, hid the death of a preloaded mapper

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A process mapped a file with `PROT_READ` and made it writable with `mprotect`, or unmapped one page of a writable mapping. After stores, a `cat`
  of the file and `SIGKILL`, the half file was published with exit code 0.
- **Cause:** The library reported only mappings that were created writable, and withdrew a whole report if any of its pages was unmapped.
- **Fix:** `munmap` trims or splits a report. The library remembers up to 256 protected shared mappings of `O_RDWR` descriptors, and `mprotect` makes one a
  writable mapping for all purposes, including reads into it and its writeback at `munmap`.
- **Test:** The cases `unprotected`, `without_first_page`, `without_last_page`, `only_last_page` and `unmapped_in_pieces` in `tests/cluster/staging/test_killed_mappers.py`, in both cache modes.
- **Cost:** One `fcntl` for each read-only shared mapping of a store's file.
- **Failed attempts:** Reasoned and rejected: reporting protected mappings at once needs no `mprotect`, but could blame a killed reader beside a busy writer.
