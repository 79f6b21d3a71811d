# `mmap` gave `ENFILE` while another thread forked

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** threads map a descriptor of the read mount while another starts a process. No fault is needed.
- **Cause:** a move replaces the descriptor before it updates its entry. In between, `mmap` took a movable descriptor without a
  counterpart on the main mount for a failed open.
- **Fix:** it then moves the descriptor itself, which waits for the other move, and fails only if that does.
- **Test:** `test_mapping_succeeds_beside_a_move` in `tests/cluster/preload/test_descriptor_moves.py`.
- **Cost:** none.
- **Failed attempts:** none.
