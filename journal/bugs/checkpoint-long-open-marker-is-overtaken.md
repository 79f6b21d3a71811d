# A process that polls for the existence of a marker that stays open can overtake it

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** The marker stays open for over 1 s, and the part that the process then writes is committed beside it. So
  is that of a rank which does not wait for the marker at all.
- **Cause:** The store gets the same changes from a program that opens its marker, writes its parts and then the marker,
  and that one needs the commit.
- **Fix:** [The contract](../checkpoint-contract.md) defines a marker's instant as its close, at which any file system
  has that part, and the manual says so. The store cannot tell this program from one that opens its marker first.
  `mayfly checkpoint` or a renamed marker has no such window.
- **Test:** `MarkerThatStaysOpenDelaysItsWriterOnlyOnce` in `tests/unit/staging/declared_marker_test.cc`;
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_command_ends_undeclared_commits`.
- **Cost:** Such a program still gets a mixed generation unless it changes.
