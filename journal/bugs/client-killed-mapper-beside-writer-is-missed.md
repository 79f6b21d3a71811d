# A killed preloaded mapper goes unnoticed if its pages were written back and its node has another mapper

State: open

- **Found by:** a developer (a model), as the rest of [another bug](client-killed-preloaded-mapper.md).
- **Symptom:** The mapper has closed its descriptor, and a `stat` or the like has written its dirty pages back before
  the kill. If another process of the node had a writable mapping of the file then or had forked with one, or a plain one had it open with `O_RDWR`, the half file counts as closed.
  So it does beside such a process if a terminated mapper still has an inherited descriptor, or has made its mapping writable with `mprotect`.
  Conversely, a terminated reader without a descriptor of its mapping can be blamed beside a busy writer.
- **Cause:** A writeback does not tell which process has stored.
- **Fix:** [For the only mapper](client-killed-child-with-own-mapping-is-missed.md). Blaming every killed mapper failed the complete results of other processes.
- **Test:** `test_killed_mapper_beside_another_one_is_detected` in `tests/cluster/staging/test_killed_mappers.py`, expected to fail.
