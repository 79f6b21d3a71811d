# With `--min-nodes`, a rank that hangs in the ready check can get healthy ranks excluded

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** Not observed.
- **Cause:** Their replicated writes wait for the hung rank, so they are late too.
- **Fix:** None was tried.
- **Test:** None: the hang must begin within the few milliseconds of that phase.
- **Cost:** None.
