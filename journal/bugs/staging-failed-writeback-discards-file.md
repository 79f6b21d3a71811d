# One failed `msync` made teardown discard the whole file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a pause of the other of two nodes, or in a briefly full store, the job exited with 123 and saved
  no copy of a readable file, with 8 MiB that another node had closed.
- **Cause:** The partial and the fallback copies refused a damaged file too.
- **Fix:** The final stage-out saves it as a partial file. One that lacks a write of `--write-behind` is unreadable,
  and is still only named.
- **Test:** `FinalStageOutTest.FileWithAFailedWritebackIsSavedAsPartial`.
- **Cost:** A damaged file is tried six times instead of twice.
