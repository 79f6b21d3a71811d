# After `ENOSPC`, a preloaded write could store bytes beyond the count that it returned

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reasoned from the source; no run showed it.
- **Cause:** Up to 16 pieces were in flight, and a later one could succeed after an earlier one had failed.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** None: the code is deleted, and the kernel sends the pieces of a `write` one after the other.
- **Cost:** See that entry.
