# Three of 100,000 simulator seeds fail

State: open

- **Found by:** `mayfly-simulator --seeds 100000` at commit `02f04589`.
- **Symptom:**
  - Seed 53134, "hole": the last of three nodes reads a zero at the last byte of a file. That byte's write had been acknowledged while
    several opens with `O_TRUNC` were in flight.
  - Seed 55614, "namespace": of two members, one resumes from a pause and gets `ESTALE` from `link` for a file that the other has just created.
  - Seed 77064, "recovery": an import or a re-protection does not end.
- **Cause:** Not traced. Each may be a fault of the product or of the checker.
- **Fix:** None.
- **Test:** None; `mayfly-simulator --trace SEED` at that commit shows each.
- **Cost:** None.
