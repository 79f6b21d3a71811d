# Open files and listings took a daemon beyond `--memory`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 19,000 open files in a full store: 126 MiB of 96. 250 open listings: 357 MiB of 128, and
  `ENOSPC` on other nodes.
- **Cause:** What clients hold open was outside every budget.
- **Fix:** It is charged to the RAM tier, and refused beyond a limit; see
  [client-memory.md](../client-memory.md). The two cases then peaked at 72 MiB and 29 MiB.
- **Test:** `tests/cluster/preload/test_client_memory.py`. It was not rerun without the fix.
- **Cost:** See that file.
