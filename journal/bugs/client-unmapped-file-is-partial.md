# A complete file is partial if its node dies within a round trip of its close

State: open

- **Found by:** a developer (a model), as the cost of [another fix](client-close-of-duplicate.md).
- **Symptom:** Exit code 123 for a complete file. Its last reference must be a mapping, or `/proc` must hide its writer or
  show over 256 descriptors and processes to search.
- **Cause:** Only the RELEASE shows that no reference remains, and neither `munmap` nor `close` waits for it.
- **Fix:** None. Counting the file as closed would publish half files.
- **Test:** `tests/cluster/staging/test_killed_writers.py::test_unmapped_file_is_complete_despite_the_immediate_loss_of_its_node`,
  an expected failure.
- **Cost:** None.
