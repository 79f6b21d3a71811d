# The daemon read an invalid `bool` from a client's memory

State: fixed

- **Found by:** CI.
- **Symptom:** Undefined behaviour when a client wrote arbitrary bytes.
- **Cause:** The flag for an announced exit was a `bool`.
- **Fix:** An earlier commit made it a byte. It is now deleted, and a request consists of four integers.
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_garbage_requests_harm_nobody`. It runs under UBSan.
- **Cost:** None.
