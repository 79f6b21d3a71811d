# Closing many writable files took quadratic time

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With 900 `O_RDWR` files open, starting a subprocess took 7 s and closing them 12 to 38 s, on a loaded
  machine.
- **Cause:** [The search for other descriptors](client-close-of-duplicate.md) read up to 1,024 of them in each
  process, at every FLUSH, also those of a child.
- **Fix:** No descriptors are searched while the opener has closed nothing, and one search reads at most 256 entries.
  The same steps then took 0.08 s and 1.9 s.
- **Test:** None: it would be a speed target.
- **Cost:** More closes are confirmed only by their release.
