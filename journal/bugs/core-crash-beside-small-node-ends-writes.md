# A crash beside a small node ended all writes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Of four nodes, one had a small disk. After a large one crashed at 40% full, the capacity fell
  from 260 to 84 MiB, and every write got `ENOSPC`.
- **Cause:** A node's limit is the mean capacity of its peers without the largest. It was computed again
  without the evicted peer, which left only the small one.
- **Fix:** Evicted peers still count. The capacity falls to 164 MiB.
- **Test:** `ReprotectionSpaceTest.CrashKeepsTheLimitOfNodesThatAreLargerThanOnePeer`. A run with daemons
  failed without the fix.
- **Cost:** After one crash among unequal nodes, the reserve may not cover a second.
