# An append of 256 bytes or more gave `EIO`, although it was stored, while another node truncated the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 34 of 10,151 appends failed beside 136 truncates, if the appender's node also had a readable descriptor.
  No release had this bug.
- **Cause:** A request that kept the [turn](../conditional-writes.md#split-appends) was not stored after its predecessor, and
  the truncate had lowered the kernel's size below its offset. Both together counted as the torn rest of a split call.
- **Fix:** The call is inspected in that state, and after a truncate the kernel's size proves nothing.
- **Failed attempts:** Ignoring every lower offset left the rest of a split call in the emptied file, without an error.
- **Test:** `test_appends_succeed_during_another_nodes_truncates` in `tests/cluster/page_cache/test_write_calls.py`.
