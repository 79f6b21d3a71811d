# An append that a fault cut short left no error if its last request had not been sent

State: fixed

- **Found by:** `test_append_after_a_hidden_timeout_fails_once[page_cache]`, in a loaded CI run, and in 3 of 72 runs at a load of 40.
- **Symptom:** A long append returned a short count after `--io-timeout`, and the next `write` succeeded. The count was exact.
- **Cause:** The descriptor kept the error that the kernel drops only if the failed request may have stored bytes. A request that timed out
  while it asked for the size had stored none. So what the program saw depended on the microsecond of the fault.
- **Fix:** An append keeps every hidden `EIO` and `EROFS`. An exact count after `ENOSPC` still leaves no error.
- **Test:** `HiddenWriteErrorsTest.AppendKeepsAFaultThatPrecededItsRequestToTheStore`.
- **Cost:** None.
- **Failed attempts:** A wrong guess of where the call starts was suspected first. A log of both failures showed it right.
