# Stalls and errors that were seen once

State: open

- **Found by:** independent testers and developers (models).
- **Symptom:** After a rolling restart, a store was full at 62%; and a restart failed after a kill during a recovery
  ([both](../leads.md#not-yet-settled)). [A rejoin](../changed-tests-fourth-review.md) took 31 s, [a write to a shared
  file](../create-storm.md) 19 s, and [a bring-up](../separate-machines.md) 20.9 s. In [the simulator](../simulator.md),
  the overlay on a retired node grew to almost three times its space for metadata.
- **Cause:** Unknown, except that nothing bounds an overlay whose backfill cannot end. They need not share a cause.
- **Fix:** None.
- **Test:** None: no case has recurred.
