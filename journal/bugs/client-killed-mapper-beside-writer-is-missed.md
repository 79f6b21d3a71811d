# A killed preloaded mapper goes unnoticed if its pages were written back and its node has another writer

State: open

- **Found by:** a developer (a model), as the rest of [another bug](client-killed-preloaded-mapper.md).
- **Symptom:** The mapper has closed its descriptor, and a `stat` or the like has written its dirty pages back before
  the kill. If another process of the node has the file open with `O_RDWR`, the half file counts as closed. Conversely,
  a terminated reader without a descriptor of its mapping can be blamed beside a busy writer.
- **Cause:** A writeback does not tell which process has stored.
- **Fix:** None. Blaming every killed mapper failed the complete results of other processes.
- **Test:** None yet.
