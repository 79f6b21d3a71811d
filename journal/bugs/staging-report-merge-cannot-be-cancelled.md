# The merge of a large report cannot be cancelled

State: open

- **Found by:** a developer (a model), as the rest of [another bug](staging-report-merge-is-quadratic.md).
- **Symptom:** It took 5 s with 1.1 million results, before it became linear. A restart with that many results also took
  138 s, once, under load.
- **Cause:** The merge tests for no cancellation. The restart was not traced.
- **Fix:** None was tried.
- **Test:** None: it needs millions of results.
