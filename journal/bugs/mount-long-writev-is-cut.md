# A fault can cut an appending `writev` of over 256 buffers short

State: open

- **Found by:** a developer (a model), as the cost of [another fix](mount-split-appends-are-torn.md).
- **Symptom:** Without the preload library, the call returns a short count although it has less than 1 MiB, and its
  first part stays in the file.
- **Cause:** The kernel sends at most 256 pages in a request, and the first is stored before the second arrives.
- **Fix:** None. Appending the whole call from the caller's memory needed `/proc` for every append.
- **Test:** No expected failure: a fault has to fall between two requests, and a filling store refused whole calls in
  four runs. `test_split_append_is_short_after_a_change_between_its_requests` in
  `tests/cluster/page_cache/test_write_calls.py` shows the short count after a stalled call.
