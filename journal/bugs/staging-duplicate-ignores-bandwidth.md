# The copy of a committed file within the archive ignored `--archive-bandwidth`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In an archive without hard links, the commit of a renamed open file copied it at full speed.
- **Cause:** An `ArchiveStep` requested its permits for 0 bytes.
- **Fix:** Each piece counts three times: it is read, written and read back. A sparse or compressed file counts by its
  allocated bytes.
- **Test:** `tests/unit/staging/archive_duplicate_test.cc`; 0.09 s instead of 6 s without the fix.
- **Cost:** Such a commit takes as long as the limit requires.
