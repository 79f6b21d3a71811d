# GETs that wait for an overlapped stage-in block all transfers of their node

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One download of an input file that is slow to open makes a 4-byte PUT time out, in every run
  with `--memory 1G`.
- **Cause:** A read took its buffer credit before it waited for the import.
- **Fix:** For a file that is being imported, a read of one byte waits for each piece before the credit is
  taken.
- **Test:** `ObjectReaderTest.HoldsNoBufferWhileItWaitsForAnImport`, which failed without the fix.
- **Cost:** Such a download has no readahead; not measured.
- **Failed attempts:** Reasoned and rejected: waiting inside each readahead task lets later pieces hold credit
  while an earlier one waits.
