# A terminated reader was blamed for stores through an inherited mapping

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A process mapped a file, forked and unmapped it. Its child stored and exited with 0. A pool worker that only read its own writable mapping was
  terminated, and the complete file was partial. [An earlier fix](client-killed-child-with-own-mapping-is-missed.md) had caused this.
- **Cause:** A child has no session until it needs one, and reports no inherited mapping. The reader therefore seemed to be the only mapper.
- **Fix:** At `fork` the parent notes the mapped file in its table, or [the last of several](client-earlier-mappings-hide-killed-mapper.md). While it or its child has a handle that it opened, no other
  process counts as the only mapper of such a file.
- **Test:** The case `reader_beside_inherited_mapping` in `tests/cluster/staging/test_killed_mappers.py`.
- **Cost:** The note lasts as long as the session, so [a killed mapper beside such a parent](client-killed-mapper-beside-writer-is-missed.md) can go unnoticed.
