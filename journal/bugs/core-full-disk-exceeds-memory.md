# A daemon whose disk filled early exceeded `--memory`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Another file took the free space of one disk: 154 MiB resident, of 96.
- **Cause:** The grants to primaries were sized for the whole disk, and nothing recalled them when the
  capacity shrank.
- **Fix:** A backup with a reduced capacity recalls its grants as soon as they exceed its unused space. The
  peak was then 68 MiB.
- **Test:** `DiskFaultRuleTest.GrantsDoNotOverfillTheMemoryOfANodeWhoseDiskFills` in `tests/unit/replication`. It
  failed without the fix.
- **Cost:** Not measured.
