# A restart restores a removed generation, which can fill the archive

State: fixed

- **Found by:** a test of [the fix for full archives](checkpoint-retained-generation-fills-archive.md).
- **Symptom:** The program removed generation 1 after marker 2, and was restarted. It got generation 1 back, and did not
  remove it again. With space for two generations, marker 3 was not committed.
- **Cause:** The commit keeps files that [its marker may need](checkpoint-removed-part-is-committed-beside-marker.md).
  Once restored they are in every cut until the program removes them, so their space cannot be freed.
- **Fix:** [The contract](../checkpoint-contract.md) makes the declared state the restored one. A program that declares
  after it has pruned gets no removed generation back, and needs space for two.
- **Test:** `ArchiveWithSpaceForTwoGenerationsGetsEach` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** A program that prunes after its marker [needs space for three generations](checkpoint-pruning-needs-three-generations.md).
