# A client that pauses in an XML body blocks its node's listings

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Listings and completions waited 60 s, in every run with `--memory 1G`.
- **Cause:** The request held the credit for parsing while it waited for its client.
- **Fix:** A body that is still arriving counts as client memory ([client-memory.md](../client-memory.md)).
- **Test:** `tests/cluster/preload/test_client_memory.py::test_stalled_request_bodies_block_no_listing`. It was written with the fix, and was not run again without
  it.
- **Cost:** A large body gets 503 when client memory is used up.
- **Failed attempts:** None.
